# Two relayed tables ended a grant early

**Found by** `lectern explore`, as failures of `floor_stability`. A model traced both.

| Seed | Showed as | Cause | Fix |
|---|---|---|---|
| 6102521 | Stations named a successor that had yielded, for 0.2 s. | A table from before the end of a fade is ignored while the recorded grant is live, but the fade itself counted as that grant's silence. | The silence starts at the end of the fade, and may last `MEDIUM_RUN`, which covers the table's flight. |
| 5018778 | A new station dropped a holder after 4.75 s of silence. | Its relays had 99% loss, and reported the age of the last packet that they had received: 4.9 s for a silence of 2.5 s. | A lossy relay is never certain, and relays a grant only beside a rival, as after a gap. |

**Cost.** While every other holder has over 50% loss, a new station shows a silent holder's slot as `unknown`, and waits 5.25 s before it takes a free one.

**Tests.** Both scenarios are in `tests/regressions.rs`. They fail in 0.4.0.

**Still open.** In seed 52800979 a restarted holder's only six packets, on an otherwise silent channel, all fell in a fade of the requester, which then won 4 s later. That is the proven limit `hidden-return`.
