# Two paused machines sent a late call, and repeated a keyed one

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** One node of five was down. The machines of the primary and one backup stood still with both of their clocks, as two VMs of one host do. Three clocks of five stayed right, yet an at-most-once call started 21 s after its deadline. After a pause longer than `key-lifetime`, a keyed call could be repeated with an expired key.

**Cause.** An absent member's clock is run on by the primary's monotonic one, so it stood still too, and made the two wrong clocks a majority. `MemberClocks` tested for a standstill only if no backup agreed with the primary. It guessed that machines do not stand still together.

**Fix.** One rule for all clocks: an absent member vouches for a clock only if each heard clock that is ahead of it has kept its lead since before that member left. That includes the primary's own, which may have been corrected before the backup's.

**Cost.** A clock that jumps ahead after the members have left now always [makes calls with deadlines wait](deadline-waits-for-the-clocks.md), while no majority of the heard clocks agrees. Two tests expected vouching after such a jump. Their readings are those of a shared standstill, so their clocks now jump before the members leave, and the other order has a test that is expected to fail.

**Test.** `MemberClocksTest.theyDoNotVouchForBackupsThatSharedThePrimarysStandstill`.

**Since then,** [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md) has replaced that fix. These runs are now cases of `TimedRoundsTest`.
