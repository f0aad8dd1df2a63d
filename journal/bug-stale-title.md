# An empty or old title replaced the current one

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A new presenter without a description erased the title. An old disk brought back the old title and focus areas.

**Cause.** Stations took any presenter's title, and never returned one. A resumed presenter announced whatever its disk held.

**Fix.** A presenter flags a title that it changed. Without the flag, a station refuses an empty title or one that it saw replaced, and returns its own. The checkpoint holds the title and a hash of the focus areas.

**Tests.** `presenter_that_knows_no_title_erases_none`, `campus_returns_the_title_that_a_successor_missed` and `old_disk_replaces_neither_the_title_nor_the_focus_areas` failed before the fix, as did the scenario `regressions/state_sync-52800647`.

**What failed.** Replacing the first line of the old description made a text that no user had entered, which the checker rejected. A count of focus changes missed a restart with an empty disk between two others. A station whose title a release had cleared refused a replaced one and had none to offer, so stations differed: 2 of 280 random histories found that, and it now adopts the title. A second model found that a title that was changed back counted as replaced at a campus that missed the change. A revision now overrides that: `title_that_was_changed_back_outlasts_a_hand_over`.

**Later finds.** A model on real stations, and a model's search of series of seminars, found these.

| Fault | Fix | Test |
|---|---|---|
| The title of an ended seminar replaced that of the next. | Replaced titles and the revision outlast a seminar. A cleared title counts as replaced once another follows. | `title_of_an_ended_seminar_does_not_replace_that_of_the_next` |
| A campus that joined after a change gave its title up for the older one. | A lower revision is refused. | `late_joiner_returns_a_title_with_a_higher_revision` |
| That fix let an older title win at a presenter that had taken the newest from an offer or a checkpoint, at revision 0. | Offers and checkpoints carry the revision. | `scenarios/series/two-offered-titles.toml` |
| It also let the predecessor of a title win if that title's presenter had never known it. | A station that has a title never lowers its revision. A first version counted each change twice, because the summary with the new revision precedes the text. | `scenarios/series/title-of-a-presenter-that-knew-none.toml` |
| It also replaced such a presenter's own title. | Only an inherited title is refused for its revision. | `own_title_of_a_presenter_that_missed_its_predecessor_stays` |
| A presenter without a title erased one that an earlier seminar had also had. | An empty title does not refuse an offer. | `presenter_without_a_title_takes_one_that_an_earlier_seminar_had` |
| An ended seminar's title still won if it had been edited. | A station keeps its revision into the next seminar. | `edited_title_of_an_ended_seminar_does_not_replace_that_of_the_next` |
| A stale presenter refused a still older offer with its flag, which replaced the newest title at the others. | It raises its revision above the offer instead. | `scenarios/series/refused-offer.toml` |
| After a resumption, the lecturer's description was never the title again. | An old disk's description is set aside only if it differs, and only for that role. | `resumed_presenter_s_description_is_the_title_of_its_next_turn` |

**The revision became a rank.** A model on real stations found two regressions of those fixes, and series seed 1007809 a third fault.

| Fault | Cause | Test |
|---|---|---|
| A listener refused a corrected title for good. | Its count of edits included those of earlier seminars, and it offers nothing that a presenter could correct. | `listener_that_saw_an_earlier_seminar_s_edits_takes_a_corrected_title` |
| A deleted title returned. | An empty title meant both "deleted" and "unknown". | `deleted_title_does_not_return_from_a_campus`, `deleted_title_does_not_return_from_a_successor` |
| A station took an older title at the revision of a newer one. | The summary and the text arrive in either order. | `scenarios/series/title-before-its-summary.toml` |
| A successor that had missed a change back refused it. | It had seen that text replaced. | `title_that_was_changed_back_replaces_that_of_a_successor` |

A title now has a rank like a poll's, from the wall clock and above its predecessor. A listener takes the presenter's rank as it is. The summary names the text by a checksum, and a deletion has a rank too.
Each test failed before. The cost is 8 bytes in each summary of a presenter with a title, in place of 4 after an edit.

The same model then found that a campus that missed a release kept, or returned, the title that it had cleared. Upgraded campuses also kept one that a presenter of 0.4.0 had deleted.
A presenter now announces a clearing, and an old presenter's empty title counts after it has had one: `campus_that_missed_the_release_drops_the_cleared_title` and `old_presenter_that_empties_its_description_deletes_the_title` failed before.
An outage also makes the channel look idle, so only a release that was heard counts: `outage_that_hides_the_last_speaker_clears_no_other_station_s_title`.
