# An upgrade keeps a purged key's refused message

Status: accepted. [A second check](../../decisions/design/three-limits.md) found no fix either.

**Found by.** A model, testing real processes from outside.

**How it showed.** A key with a kept refusal was purged at feature level 7. After the upgrade, `semel key show` still gave the message's input.

**Cause.** [Refusals are blanked](purge-keeps-a-refused-message.md) by the pass that follows a purge. The earlier release deleted a purge's row when it ended, so no pass runs for it.

**Two runs that look alike.** At level 7, keys A and B each have a kept refusal. In one run A is purged and B deletes its records, and in the other they swap roles. Once their remembered answers and the request for erasure have expired, the stored rows are equal: the group keeps only the time of its last erasure. Yet one run must blank A's refusal and keep B's, and the other the reverse.

If the keys' handlers ran only for timers and messages, which leave no answer, the runs are alike as soon as that request has expired, and any archive has dropped the purge's row. A model that tested from outside checked this, and agrees that no complete and exact fix exists.

**What is fixed.** A blanked answer proves that its key was purged after its command. So a group that has had a purge searches once for kept refusals of calls and messages whose keys have such an answer of the same or a later command, and blanks them. That covers purges within `idempotency-retention` of this search, which is a week by default. If an outcome handler purged the key, a refusal that its own chain got afterwards is blanked too.

**What else was considered.** A request for erasure names its key too, but lasts only a day by default, and its wall time can be ordered only against a command that is older by more than the clocks' error. That would gain a day, for keys with no answer. The archive's log has the purge's row, but only for its retention, which is also a week, and no group reads its archive. Blanking every refusal older than the last erasure would destroy the only copy of other keys' refused inputs, which operators are told to read. To list the kept refusals that are older than the last erasure would tell an operator which keys are in doubt, and is untried. For an older purge, purge the key again, or discard the refusal.

**Test.** `OrphansTest.andOfOneWhoseAnswersHaveExpiredToo` is expected to fail. The two tests before it keep the purge's row or a blanked answer, and each passes.
