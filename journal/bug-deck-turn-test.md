# The test of quick page turns failed on a busy host

**Found by** a model's runs under heavy load: `screen_follows_turns_that_are_faster_than_the_renderer` failed 5 of 11 times. On two cores with six busy loops it failed 3 of 4, each time with only one turned page shown.

**Cause.** The test was wrong. Once the shown page has been out of date for 0.6 s, placeholders follow the turns until they end, as documented. The test's one series of turns
therefore needed three full-size pages in a row to render in about 0.3 s each.

**Fix.** The test still requires three pages that later turns had passed. It uses small pages, and up to ten series, each of which ends on a real page.
A build that shows no passed page fails it 3 of 3 times, with no such page in all ten series.

**Rejected.** Showing passed pages after a placeholder: the next page's capture time is its turn, which would precede that frame's.
