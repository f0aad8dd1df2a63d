# A release looked like a lost signal

**How it showed.** A speaker lost its slot once, took it again, and minutes later released it. The slot became `unknown`, and consoles said that its signal was lost.

**Cause.** The old grant was never released, and a holder's packets can destroy all of a predecessor's that has returned without a downlink. So the slot stays `unknown` for 5 s
after the release. The page inferred a loss from `unknown`.

**Fix.** A predecessor of the same name that had fallen silent is that station's own earlier grant, and cannot return. For another station's grant the 5 s stay:
a shorter wait would break `agreement` if that predecessor's uplink failed just then. The state now says that the holder released, so the tile leaves at once in both cases.

**Tests.** `slot_is_free_after_the_release_of_a_station_that_had_lost_it_once`, `tests/browser/outages.test.js`.
