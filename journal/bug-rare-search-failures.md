# A slot or the presenter role stayed free for over 10 s

**Found by** `lectern explore`. A model traced each scenario packet by packet.

## Fixed

| Seeds | What the packets showed | Fix | Test |
|---|---|---|---|
| 6016234, and the first violation of 52803764 | A fade made a reserver's slot uncertain, so it marked its reservations as ineligible. A table then ended the uncertainty, but the first eligible echo took another 270 ms. In that time a rival displaced it, or the next fade began. | A reservation stays eligible while a relay was certain in the last 1.55 s. | `reserver_whose_fade_hid_its_winning_echo_wins_with_the_next_certain_table` |
| 5010030 | All holders and the reserver restarted in 125 ms. Every station took that gap for a hidden win, although the reserver had been ineligible and a win takes 270 ms from the first eligible reservation. | Such a gap hides at most an eligible reservation, and the wait for that ends in time. | `gap_of_under_a_channel_delay_after_ineligible_reservations_hides_no_win` |
| 5015536 | A presenter request fell silent after 430 ms, too early to have won. The next requester's fade had hidden its start, so it counted 604 ms and waited 5 s. We had listed this under the limit `silent-request`, wrongly. | An announcement carries the age of its request. | `fade_before_the_start_of_a_request_does_not_lengthen_it` |

Each test failed before its fix. The three scenarios pass in `tests/regressions.rs`.

**Cost.** A new field adds 4 bytes to a holder's announcements while it requests the presenter role. 0.4.0 skips it. A reserver that dies just after its own fade now counts as a silent reserver.

The second fix covers only gaps under the channel delay less 125 ms, because claims have no jitter estimate. Dating a request by its sequence number was reasoned only: a stalled host stretches each
interval to 80 ms, which gives nearly the old bound.

## Open

| Seeds | What the packets showed | State |
|---|---|---|
| 7400904 | A request was broadcast for 648 ms, and its links were cut 27 ms before its win. That followed the 5 s in which restarted holders must expect a presenter that they missed. | The limit `silent-request` |
| 52803764, 7404129, 8010218 | The reserver and all other senders died or paused 0.4 to 1.3 s before the reserver could win. The waiting requester was silent, so it had a gap of 1 to 1.5 s, in which any station may have won. It waited 5.25 s again. | `dead-reservers` forces this only for about the last 0.5 s. |
| 7203514, 8004371 | In a storm, the last slot of a cold start: the leading reserver had fades, and a second one had fades or a pause. | The first fix shortened them from 10.56 to 10.28 s, and from 10.31 to 10.04 s. |

For the second row we reasoned through an earlier probe. The gap stays under `LONG_GAP` only if every waiting requester probes within 390 ms of silence, so in most storm fades, and probes destroy the holders' packets.
It still hides the reserver's win, unless reservations also say how long they stay ineligible. That would trade `screen_freshness` in an ordinary storm for a failure of 1 in about 10,000 random scenarios, so we did not build it.

The first seed of each row, and 7404129, is a test in `tests/regressions.rs` that is expected to fail.
