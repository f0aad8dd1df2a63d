# A small MTU counted a file twice against the quota

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** An empty directory with a quota of 3 MiB refused 2 MiB.

**Cause.** Each symbol size has its own file ID, and each counted with the whole size.

**Fix.** The quota counts each name and hash once.

**Test.** `file_counts_once_against_the_quota_whatever_its_symbol_sizes`.
