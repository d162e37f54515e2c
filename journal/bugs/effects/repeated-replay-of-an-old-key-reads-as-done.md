# A repeat reads an old key's replay as a success

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** a model that tested from outside.

**How it shows.** After an upgrade from 2521bc68, a refund uses an old charge's key, and rightly becomes unknown. The provider has no refund, so the operator repeats it. The charge's marked replay then reads as the refund's success.

**Cause.** [The guard for such keys](marked-replay-of-an-old-key-reads-as-done.md), in `ThirdPartyProtocol.judgeResponse`, believes any replay after a `repeat`. No fix has been tried.

**Test.** `SharedKeyUpgradeTest.norAfterAnOperatorsRepeat`, expected to fail.
