# Keeping a silent presenter's slot

**Problem.** With all slots held and rivals waiting, a presenter whose links were out for 6 s lost its slot, and nobody may be pre-empted, so it stayed off air.
Its grant and role outlast any such outage at its own station. All that it needs is that nobody takes the slot.

| Option | Result |
|---|---|
| Rank the former presenter first | Already so, and useless while nobody releases. |
| Each requester leaves the slot alone by its own record | A rival that restarts, or is cut off, within ten minutes knows nothing and takes it. One that missed a release waits ten minutes for nothing. |
| Relay it in the holders' tables as soft state | Chosen. A slot is scarce only when three others are held, so there are always relays. |

A wrong belief costs more than a missing one, since it blocks a speaker. So a station forgets the slot at each long gap and learns it again, and a certain
table that lacks it ends it. The price is that a presenter that was alone on air has no kept slot; all four are free then.

**The presenter's side.** A holder with a cut uplink released its grant after 6.8 s, and a paused one on waking. A release that reaches the satellite ends the keeping,
and after a cut uplink the presenter's failed attempts would rank it last. So a presenter holds on through a cut uplink, and sends no release after a pause.

**Wrong guesses.**

- The model check's first property, that the rival never announces in the slot of a broadcast presenter, failed for a role that was won unheard and first broadcast
  just after the rival's win. No station can know of that role, so the property now looks at the time of the win.
- Tables first named the presenter after 0.7 s of silence. Their 14 bytes shifted the packets of `screen_freshness-6010210`, which then failed by 67 ms. Tables need
  the field only before claims start at 4 s, so it now starts at 3 s. That scenario is marginal without this change too: it fails in 7 of 8 runs with a slot 1 to 8 kbit/s faster.

**Limit.** A presenter that needs a new grant, after a crash or a pause, must be back about a second before the ten minutes end.

**Result.** Simulated in rain, with 10 stations, four speakers and three rivals, on seeds from 7001. The time runs from the end of the outage until a listener names
the presenter as live and outputs its sound. Each run ends 12 s after the outage, and all passed the checker.

| Outage | Back before | Back now | Median, s | Worst, s |
|---|--:|--:|--:|--:|
| Both links, 6 s | 0 of 10 | 10 of 10 | 0.70 | 0.72 |
| Both links, 60 s | 0 of 10 | 10 of 10 | 0.72 | 0.78 |
| Uplink, 60 s | 0 of 10 | 10 of 10 | 0.69 | 0.76 |
| Both links, 600 s | Not run | 3 of 3 | 0.70 | 0.75 |
