# A campus shows a removed question for a second after a crash

**Found by** a model, which checked records of requests against the promises: twice in 14 runs on 9ec44530, and once in 6 runs on ac9c7e35. Open.

**How it showed.** In the last case, a campus showed a withdrawal and was killed 0.3 s later. It restarted after 3.5 s and listed the question again for 1 s, until it had the presenter's queue.

**Cause.** Not confirmed. The times suggest that the campus had not yet stored its copy of the queue.

**No fix and no test.** There was no time for either.
