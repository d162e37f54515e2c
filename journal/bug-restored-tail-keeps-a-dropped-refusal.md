# After a restore, a card that was charged showed as refused

Open.

**Found by** a model, testing [the fix for a backup's uncommitted entries](bug-restored-tail-charges-twice.md) from outside.

**How it showed.** The nodes crashed with a keyed provider's refusal in the primary's log alone, and were backed up. The others dropped that entry and
repeated the call, and the card was charged. After a restore the outcome was `refused`, and nothing was open or unknown.

**Cause.** A restore doubts the effects that those last entries emit, and trusts the outcomes by which they close earlier ones.

**Tried and failed.** No fix was built. The same copies come from a run in which that entry committed just after the backup, and clients read the refusal. Dropping
the entry there loses confirmed commands that the newest copy holds. Opening the effect again runs its handler twice. Naming such effects to the operator is left to try.

**Test.** `UncertainEffectsTest.aRefusalThatWasDroppedDoesNotCloseAnEffectThatActedLater`, which is expected to fail.
