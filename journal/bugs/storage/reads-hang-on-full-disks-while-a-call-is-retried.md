# Reads hang on full disks while a call is retried

Status: open.

**Found by** an outside check by a model. b3d71c79 has it too.

**Recipe.** Put each of three nodes on a loop device of 2 GB. Have the outbox emit a keyed call, which its provider answers with 429 for good. Fill the disks until 28 MiB are free, and 8 s later until 14 MiB are. After 20 s, send a query and repeat the command. As a control, let the provider accept the call.

**How it showed.** Neither got an answer or a refusal in 10 s, and `semel status` said that the group served. A fail-over did not end it. The manual says that queries and retries go on.

**Cause.** `Dispatcher` logs a mark for each attempt, and `ProgressLog.betweenAttempts` lifts it, with no look at the disks. Backups then take only entries of up to 64 bytes (`Room.allowsWhenNeeded`). So such an entry never commits, and every read waits behind it.

**Proposed fix.** With no room for freeing, a primary appends only tiny entries. Guard that in `DecisionLog`, and not in each caller. Refuse a request that waits behind an entry which no majority will take. It has not been tried.

**Test.** `ReadsOnFullDisksTest.evenWhileAKeyedCallIsRetried` is expected to fail, and its control passes.
