# A key that was idle every few seconds kept half its expired records

Status: obsolete since [Keeping only what a chain has used](../../decisions/storage/kept-records.md).

**Found by** a model, testing from outside.

**How it showed.** A key wrote records of 3 s, and fell idle every 2.7 s. After 70 s of that and 20 s with no open effect, half of them could still be read.

**Cause.** Since [a third effect keeps a record](../effects/third-effect-misses-a-record.md), one overlap of two effects had all the key's due records extended, even
if it fell idle long before they were found. What they gained depended on their number, and not on how long the key had been busy.

**Fix.** The primary counts each key's open effects, and notes when its busy spell began. A key that falls idle is no longer searched, unless it was included
for an effect of an earlier view, which the count leaves out. No record gains more than twice the length of the spell.

**Cost.** Two more updates of a small table for each effect with a handler, and at most 1.5 MiB for each group. A key that stays busy has its records copied a
few more times, early in its spell and after each view change. Keys may share a count, so with tens of thousands of busy keys in a group an idle one may pass
for busy, and keep its records longer.

**Tried and failed.** Giving the nth due record n seconds under the new limit. The first few came due again at once, and were copied in every round. Now all
the records of one page gain the same.

**Test.** `BusyKeyExpiryTest`: `aKeyThatIsOftenIdleLosesItsRecordsThoughItIsBusyAtEachCheckpoint` and `aShortBusySpellAddsLittleToItsRecordsLives`, and
`anInheritedEffectKeepsItsKeysRecordsWhileNewOnesComeAndGo` for the other side.
