# Each request with a client ID leaked a task

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** 15,000 requests with a long ID took 455 MiB.

**Cause.** Each started a task that lived as long as the lease.

**Fix.** A lease owns its task, and is stored under a hash of the ID. The same requests now take 16 MiB.

**Test.** `repeated_requests_of_one_client_keep_one_task`.
