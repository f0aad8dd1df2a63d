# A share ended with its connection, or started long after its click

**Found by** a model, as a race in a browser test. A second model cut the connections at each step of a start.

**How it showed.** If only the capture's connection failed, the share ended with "Another tab or client switched the screen off". If all connections failed before the first one had opened, the share stayed pending for the whole outage, and could then replace what another console had chosen since. A lost command at the start did no harm.

**Cause.** The station withdraws a source whose connection ends, and the page took that for a mute. A first connection counts as a user's new choice, and was retried without a limit.

**Fix.** The page takes the removal of its own capture for a mute only if the station recorded a user's removal. Otherwise the capture reconnects and adds itself. A capture that has not opened after 5 s is given up, with a message.

**Test.** "outlast a failure of their connection, but do not start after a long one" in `tests/browser/two-browsers.test.js`.
