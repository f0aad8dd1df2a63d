# Who sends repair after a turn, and what a speaker's own outage may deliver

## Problem

A speaker whose uplink is out keeps talking, and repair can now deliver that later. But the presenter may have asked it to mute
meanwhile. That request leaves the presenter's state about 5 s into the outage, with the speaker's grant, so the speaker never sees it.

## Options

| Option | Result |
|---|---|
| Withhold every outage over 3 s, judged from the echoes that the repair engine sees | Built first. Safe, but it never delivers the case that costs every station at once. |
| Ask the user after every outage | Not built. An unattended or busy speaker would deliver nothing, and nearly every answer would be yes. |
| Read the presenter's repaired log | Not built. It needs a presenter that records, and waits for that repair. |
| The presenter lists its unanswered requests each second, with the time that the list covers | Chosen. It costs 15 bytes a second, decides within about 1 s of the return, and states the fact. |

If the list does not cover the outage, as after a change of presenter, the user decides. A presenter's own outage needs no list,
because nobody else can make a request to its grant. The protocol states the result as *clearances*, and the engine's own reading of echoes was deleted, so one rule decides.

A missed request holds back the whole outage and not only what follows the request. With both links out, a request can only be made in the
outage's first 5 s, so the finer rule would deliver at most those.

## Who owes repair

The first rule for a guest was "stay until the echoes confirm everything". Its release ends the echoes, so every guest would stay.
A guest now leaves at once, and returns only if the presenter's catalog shows a gap in its turn, or if it had an outage.

Repair has no end, so under the files' rules a repairer in the third slot would keep every file waiting for ever: waiting stations are silent.
It therefore leaves that slot every 30 s and waits 4 s longer than a file does. In a model of the slot rules, a lone repairer there still has over 80% of the time,
two have over 40% each, and a file gets the slot at the first pause.

## A wrong guess

A station's own repair packets were first passed to its engine like any other. Once they no longer were, a test showed that a station
back from an outage could move the end of the presenter's turn back by 40 s with its catalog. The own echo had been correcting that. An own turn is now dated only by its capture.

A second one: we expected a speaker to keep its grant through an outage of its uplink. It does so only while it is alone on the channel. Beside any other holder
it hears that its slot is free, and releases it after about 7 s. So a repairer made a 60 s outage cost 55 s for good, and the metrics hid that, because they counted only the time with a grant.
Keeping the grant would have changed arbitration, and would still fail beside a successor. The turn now goes on in the log alone, under the lost grant.
The guest's next grant then took the small share that a speaker has beside a repairer, although the repairer lacked the outage too: 60 s were playable after 38 s. With the full share until the repairer has the previous grant, that is 20 s.

## What a tester found on real stations

| Find | Outcome |
|---|---|
| A request to mute arrived while only the uplink was cut. Its countdown ended with the grant, and the outage was delivered unasked. | Any request that arrives in an outage now needs a confirmation. |
| A guest that crashed never delivered the end of its turn, which has no end record. | A turn without a clearance has ended, unless another station's copy is longer, as with a cloned disk. |
| The console dropped "You are being recorded" with the grant, while the turn was still kept. | It stays. |
| A discard took the only record of the current page. | The page is logged again. |
| A guest that missed the end is recorded after it. | Open. Files follow the speaker's own status so that they are equal everywhere, so the fix must cut them by the presenter's log. |
| Discarded bytes count as missing, and keep a presenter's slot beside a repairer. | Open. Filler records would corrupt the equations of a station that heard those bytes live, so it needs a record of discarded ranges. |
