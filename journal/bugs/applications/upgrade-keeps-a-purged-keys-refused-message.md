# An upgrade keeps a purged key's refused message

Status: open.

**Found by.** A model, testing real processes from outside.

**How it showed.** A key with a kept refusal was purged at feature level 7. After the upgrade, `semel key show` still gave the message's input.

**Cause.** [Refusals are blanked](purge-keeps-a-refused-message.md) by the pass that follows a purge. The earlier release deleted a purge's row when it ended, so no pass runs for it.

**Two runs that look alike.** At level 7, keys A and B each have a kept refusal. In one run A is purged and B deletes its records, and in the other they swap roles. Once their remembered answers have expired, the stored rows are equal: the group keeps only the time of its last erasure. Yet one run must blank A's refusal and keep B's, and the other the reverse.

**What was considered.** Blanking every refusal older than that erasure would destroy the only copy of other keys' refused inputs, which operators are told to read. A blanked answer proves a purge only within `idempotency-retention`. Neither was built. Purge the key again, or discard the refusal.

**Test.** `OrphansTest.andOfOneWhosePurgeTheEarlierReleaseHasEndedAndForgotten` is expected to fail. It keeps the refusal and deletes the purge's row, as the earlier release did. The test before it leaves the row, and passes.
