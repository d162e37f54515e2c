# The fence of another store opened a view

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A new primary's `url` led to another receiver. It halted the destination, but opened its view at once, while the old primary's lease
still ran at the first receiver. That one could take an old view's effects for the rest of the lease.

**Cause.** Any reply to `fence` counted as proof that earlier views were rejected.

**Fix.** Only a reply from the store that the log names does. Otherwise the view waits for the lease to end.

**Cost.** That view opens a lease later, usually 1.1 s.

**Test.** `LeaseTest.theFenceOfAnotherStoreDoesNotEndTheWaitForTheLease`.
