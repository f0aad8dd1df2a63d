# The checker's new exemptions were too wide

**Found by** a model that compared the checker with that of 0.4.0. Only altered evidence showed it.

| Exemption | What it also excused | Now | Test |
|---|---|---|---|
| A hidden seminar | An undelivered question that never came back, although its presenter was heard again | Ends 3 s after hearing a presenter that followed the same seminar without a timeout | `timeout_excuses_an_undelivered_question_only_until_its_presenter_is_heard_again` |
| | A question that was asked in the outage, and so belongs to no seminar yet | A timeout counts only from a presenter that was heard after the entry's start | `timeout_does_not_excuse_a_question_that_waits_for_a_presenter` |
| | 45 s of outage that also hid the release, which starts no timer | The station must have been able to hear of the release | `outage_of_45_s_excuses_a_reply_only_after_a_release_that_the_station_heard` |
| Returned replies, titles and phases | 30 s of any traffic after each hand-over that changed the title | Ends when the station adopts the presenter's state | `station_that_adopts_a_successor_s_title_has_nothing_to_return` |
| A tenth of a file's first pass | Every large file with a short repeat time | Only after missing the echoes of an eighth of the file | `only_missing_echoes_excuse_a_repeat_of_a_tenth_of_the_first_pass` |

Series 1 to 2,000 failed in the same seven seeds as before, and in 1252, where two stations offered a title that the presenter had replaced by a newer one. `series/refused-offer` did too: the summary's new revision
had overtaken the title's item. Both pass since the summary carries the title's checksum.

Each test failed with the earlier checker, except the second, which was not run with it.

**Not removed.** [Guarantees](../docs/guarantees.md#silence-against-data) has the runs in which silence would lose data. We reasoned through sending a slow repeat in bursts over 1 s apart, which 0.4.0's checker does not count
as time on air. That transmits for just as long, so it would only hide the extension.
