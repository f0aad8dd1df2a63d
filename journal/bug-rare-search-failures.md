# A slot or the presenter role stayed free for over 10 s

**Found by** `lectern explore`. A model traced each scenario packet by packet.

## Fixed

| Seeds | What the packets showed | Fix | Test |
|---|---|---|---|
| 6016234, and the first violation of 52803764 | A fade made a reserver's slot uncertain, so it marked its reservations as ineligible. A table then ended the uncertainty, but the first eligible echo took another 270 ms. In that time a rival displaced it, or the next fade began. | A reservation stays eligible while a relay was certain in the last 1.55 s. | `reserver_whose_fade_hid_its_winning_echo_wins_with_the_next_certain_table` |
| 5010030 | All holders and the reserver restarted in 125 ms. Every station took that gap for a hidden win, although the reserver had been ineligible and a win takes 270 ms from the first eligible reservation. | Such a gap hides at most an eligible reservation, and the wait for that ends in time. | `gap_of_under_a_channel_delay_after_ineligible_reservations_hides_no_win` |
| 5015536 | A presenter request fell silent after 430 ms, too early to have won. The next requester's fade had hidden its start, so it counted 604 ms and waited 5 s. We had listed this under the limit `silent-request`, wrongly. | An announcement carries the age of its request. | `fade_before_the_start_of_a_request_does_not_lengthen_it` |
| 1813 of a cold start in a storm | A confirmed reserver withdrew for a reservation that a third station had outbid. Stations recorded only the highest claim, so they took it for a silent reserver and waited 2 s. | A reservation is recorded unless a higher reservation precedes it. | `reservation_below_a_higher_bid_displaces_a_confirmed_reserver` |
| 1570 of the same | Fades hid such a withdrawal from two relays. The claimant had heard it, but obeyed their tables. | A table names its silent reserver. | `claimant_ignores_a_relayed_silent_reserver_that_it_heard_withdraw` |

Each case failed before its fix. The scenarios pass in `tests/regressions.rs`.

The third fix first allowed 20 ms for a lost announcement. A model that tested real stations showed that a name of 62 bytes stretches the interval to 36 ms: three lost announcements then hid a win, and two stations
presented for 0.3 s, in 34 of 98 aimed trials. It now allows the longest interval, and 288 trials pass. `request_with_the_longest_name_may_have_won_with_three_lost_announcements` fails with 20 ms.

**Cost.** A new field adds 4 bytes to a holder's announcements while it requests the presenter role. Another adds 10 to a table entry with a silent reserver. 0.4.0 skips both. A reserver that dies just after its own fade now counts as a silent reserver.

The second fix covers only gaps under the channel delay less 125 ms, because claims have no jitter estimate. Dating a request by its sequence number was reasoned only: a stalled host stretches each
interval to 80 ms, which gives nearly the old bound.

## Open

| Seeds | What the packets showed | State |
|---|---|---|
| 7400904 | A request was broadcast for 648 ms, and its links were cut 27 ms before its win. That followed the 5 s in which restarted holders must expect a presenter that they missed. | The limit `silent-request` |
| 52803764, 7404129, 8010218, 8013784, 8013872 | The reserver and all other senders died or paused 0.4 to 1.1 s before the reserver could win. The waiting requester was silent, so it had a gap of 1 to 1.5 s, in which any station may have won. It waited 5.25 s again. | `dead-reservers` forces this only for about the last 0.5 s. |
| 7203514, 8200803 | In a storm, the last slot of a cold start: three reservers in turn had fades or a pause. | The first fix shortened 7203514 from 10.56 to 10.28 s. By itself it did not change the rate: 3 of 4,000 cold starts of eight stations failed with and without it. |

For the second row we reasoned through an earlier probe. The gap stays under `LONG_GAP` only if every waiting requester probes within 390 ms of silence, so in most storm fades, and probes destroy the holders' packets.
It still hides the reserver's win, unless reservations also say how long they stay ineligible. That would trade `screen_freshness` in an ordinary storm for a failure of 3 in 17,000 random scenarios, so we did not build it.

The first seed of each row, and 7404129 and 8200803, is a test in `tests/regressions.rs` that is expected to fail.
