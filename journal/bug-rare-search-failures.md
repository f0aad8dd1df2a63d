# Rare failures of the random search (open)

**Found by** a model's search of 20,500 new seeds without media, on four successive builds.

**How they showed.** Seed 7405231 fails `agreement` for 1 ms: a restarted station shows a newly held slot as free. It passes on 0.4.0. Seed 7300832 fails `silent_receivers`: a file's sender transmits 5.006 s after its
release. Seeds 7203514, 7400904 and 7404129 fail `floor_progress`. Those four also fail on 0.4.0.

**Cause and fix.** None was traced.

**Tests.** `known_issue_restarted_station_shows_a_held_slot_as_free` and `known_issue_file_sender_transmits_after_its_release`, which are expected to fail. The other three seeds have no test.
