# A purge lost a charge's outcome without a trace

Status: fixed.

**Found by.** A model, comparing the guarantees with the manual.

**How it showed.** A key was purged while its charge was under way. The charge succeeded, and its call closed with no handler, no row and no line in any log.

**Cause.** An orphan's handler must not run, since it would bring the data back. Nothing took its place.

**Fix.** The entry that closes such a call, unless it was withdrawn, stores a refused message from the key to that handler. It has the call's ID, destination, verdict, status and idempotency key, and no body, path or context. `semel status`, `semel messages list` and `semel key show` show it until it is discarded. A purged key's message that runs is recorded in its target's key, and [one that is refused](purge-loses-a-messages-refusal.md) is kept.

**What was considered.** Refusing the purge needs an index of a key's calls, and lets a stuck call block an erasure. Keeping the call's own row, as a refusal's is kept, would log a success as refused, which a restore would believe. A line in a node's log does not last.

**Test.** `OrphansTest.aChargeThatSucceedsAfterThePurgeIsKeptForAnOperatorAndAWithdrawnOneIsNot`.
