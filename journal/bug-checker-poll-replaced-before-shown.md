# The checker reported a poll as lost that its user had replaced

**Found by** `lectern explore`, seed 9400680, and traced by a model.

**How it showed.** `poll_tally` said that the presenter lacked an open poll for the rest of the run. Its user had opened two roll calls within 4 ms, and the station rightly showed the second.

**Cause.** A station shows a poll once it is stored. The checker let a command replace only the polls that had been shown before it, and the first roll call was shown 0.6 ms after the second command.

**Fix.** A command that follows another within 100 ms also replaces the polls that its process first showed before the command's own, which is the last one that it first showed in the next 100 ms.
A first version had no such bounds, and a model's review found that any later poll then excused a loss. The checker still cannot tell whether two such commands were applied in reverse order.

**Test.** `poll_that_is_replaced_before_it_is_shown_is_not_reported_as_lost` in `tests/regressions.rs`. Its scenario failed without the fix on each of four seeds.
