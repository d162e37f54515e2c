# The example receiver lost an answered charge in a power cut

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After a power cut, a charge that had succeeded was not in the example's database, and its destination halted.

**Cause.** SQLite commits by deleting its rollback journal, and by default does not sync the folder after that. The journal came
back, and undid the commit.

**Fix.** `pragma synchronous = extra`.

**Cost.** One more sync for each transaction.

**Test.** `OutboxExampleTest.theReceiverSyncsTheCommitItself` checks the setting on the receiver's own connection. The power cut
itself needs a loop device, and is not in the project's tests.
