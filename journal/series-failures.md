# What the failures of the search of series have in common

A model reduced and read the failures of `lectern explore --series --seed 2000000 --count 10000`, of which there were 49.

## Fixed

| Seed | What the reduced scenario showed | Fix | Test, which failed before |
|---|---|---|---|
| 2001348 | A campus kept four earlier polls. After an end, a presenter that had missed five returned one, which looked new. | It keeps 100, and the answers of four. | `poll_that_many_have_replaced_stays_removed_after_the_end` |
| 2005132, reduced | A rebooted campus took a presenter's fast clock for a long downtime, although the previous rank was from the same clock. | The new rank must also be 15 minutes above the stored one. | `rebooted_campus_keeps_its_seminar_if_both_presenters_clocks_are_ahead` |
| 2001874 | A campus without a title adopted one that it had seen replaced, raised its rank, and then offered it against the newer one. | Such a title refuses no other. | `scenarios/series/outdated-title-after-a-clearing.toml` |
| 2003297 | A repeated end reopened an expired seminar that had continued under the same ID, and dismissed its questions. | An end at a lower rank reopens nothing. | `scenarios/series/repeated-end-after-an-expiry.toml` |

**Cost.** A campus's state file holds the text of up to 100 polls that it did not present.

**Result.** 47 of the same seeds fail. 2001348, 2001874, 2003297 and 2009643 pass. The whole of 2005132 still fails, because its presenter's clock also steps by two hours. Two seeds fail that passed before:

| Seed | What it shows |
|---|---|
| 2009561 | A station deletes the returned title of an ended seminar, as it now should. The checker permits a transmission for the removal of any other entry, but not of a title, and reports `silent_receivers`. |
| 2009588 | A campus boots with a clock two hours behind, after 15 minutes, and returns a reply. By reading, the presenter's rank hid it before, and a stored rank from a fast clock now prevents that. The rule stays, since it keeps entries where the clocks disagree. |

## Open

| Seeds | What they showed | State |
|---|---|---|
| 30 that the checker labels, and 2001368 | A station hides a running seminar. In most, a restarted presenter lacks its entries for a few seconds, until a campus returns them. In 2001368 a second step of the clock ended the checker's exemption, although the clock stayed ahead. | `indistinguishable_runs.rs` has a pair for an outage, for the own clock and for the presenter's. The entries stay on the disk. |
| 2006668 | A clock stepped back by two hours and its station lost its disk, so its seminar ranked below an ended one. | Not built: comparing the dated end with the last summary. That date is only a lower bound, so it cannot show that a seminar ran after the end. |
| 2003587, 2006833 | Two presenters with skewed clocks each opened a poll that the other never heard. | `known_issue_skewed_clocks_order_two_polls_that_never_met` |
| 2004008 | A station with an empty disk had heard only the last of three polls, and a presenter returned the first after the end. | Refusing it by its rank would remove the new poll of a slow clock, as in `poll_of_an_earlier_seminar_with_a_fast_clock_hides_no_later_one`. |
| 2001202, 2007343 | A campus was off for over 15 minutes and booted with a clock behind its file's. | To the campus that is a short downtime, so it keeps the entries. |
| 2005489 | A presenter and a campus had both missed an end, and the campus returned the title. | `end_that_everyone_missed_looks_like_a_lost_disk` |
| 2006550 | A campus shut down a second after it had asked, and sent the question again after the 15 minutes. | `known_issue_unacknowledged_question_enters_the_next_seminar` |

The causes of the open rows were read from the reduced events. Only 2001368 was also followed in the stations' logs.

## A search with new seeds

`lectern explore --series --seed 4000000 --count 20000` had 88 failures. A model reduced seven of the 27 that the checker does not label, and made no attempt at a fix. The 8 of `silent_receivers` pass on 9ec44530, before a campus removed an ended title, and the other 19 fail there too.

| Seed | What the reduced scenario showed | Test |
|---|---|---|
| 4013354 | Two uplink fades and a downlink fade fell within 0.8 s, just before a lone requester's win. It reserved again, and won after 11.4 s. | `known_issue_lone_requester_waits_again_after_three_fades_at_its_win` |
| 4007441 | A campus returned from a cut that spanned an end. It showed a question, its removal, the question again for 60 ms, and the removal. | `known_issue_removed_question_shows_again_as_an_outage_ends` |
| 4015525 | A campus returned from a cut that spanned an end, as the presenter crashed. It showed the new seminar's reply for 0.1 s and then hid it, also as the next presenter. | `known_issue_successor_lacks_a_reply_that_it_heard_just_before_a_crash` |
| 4014904 | A campus removed an ended title, as in 2009561. | `known_issue_checker_reports_the_removal_of_an_ended_title` |
| 4007081 | A presenter whose clock had stepped two hours ahead got no question from a rebooted campus. | `known_issue_rebooted_campus_hides_its_seminar_from_a_presenter_whose_clock_is_ahead` has a like trigger. |
| 4012564, 4015680 | Each reduced to a failure that the checker labels as a hidden seminar, so the original's cause is not confirmed. | None |
