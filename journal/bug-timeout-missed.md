# A seminar outlasted its 15 minutes at one station, which returned it to all

**Found by.** A model's search of random series of seminars and, independently, a model on real stations.

**How it showed.** The previous seminar returned everywhere in five ways.

| Trigger | Cause | Fix |
|---|---|---|
| The next presenter starts 15:00 to 15:30 after a release that a campus missed. | The presenter had forgotten its predecessor, and the campus's timer from its disk runs 30 s longer. | A predecessor that a user or the 45 s ended stays named, with a flag that keeps its old rank from ordering other seminars. |
| A campus is paused through the timeout. | Packets from its socket counted as heard now. | They count by their arrival times. |
| A presenter is paused through it. | It counted its own next summary before it noticed the loss of its role. | That no longer restarts a timer that has run out. |
| A restarted campus is paused while the timer from its disk runs out. | The first presenter in its socket stopped the timer. | The timer is read first. |
| A presenter restarts with a checkpoint and an empty disk, and does not resume. | Nothing started the timer. | The checkpoint does. |

**Tests.** `seminar_stays_over_after_a_break_of_15_minutes`, `seminar_of_a_checkpoint_times_out_without_a_disk`, and `paused-campus`, `paused-after-a-restart` and `paused-presenter` in `scenarios/series`.
