# An effect that was stored at level 12 does not keep its name

Status: open.

**Found by** the model that built [the marks](../../decisions/effects/a-name-lasts-while-it-is-needed.md), by reading. It has no test yet.

**Cause.** A stored undo, queued call or follower leaves its mark when it is stored. Those that the previous release stored have none. If the key also emits that name, and the stored effect waits for longer than `idempotency-retention`, the name lapses and the action runs twice, as it did in that release.

**Left to try.** Mark a key's stored effects when a library first reads them at level 13, or in one pass as a group reaches that level.
