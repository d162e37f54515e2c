# An effect can be given up while an equal keyed call runs

Status: open.

**Found by** a model that tested from outside, by reading.

**How it shows.** Two equal calls share a chosen key that the provider honours. While the first is running, an operator finds nothing at the service, and gives the second up with `--expect in-doubt`. Its handler hears of a refusal, and the first then succeeds. Nothing acts twice, and the list says `maybe` throughout.

**Cause.** The wait for a running call looks only at the effect's own calls.

**Why the fix for [ignored keys](repeat-overtakes-an-equal-call.md) does not extend.** There one effect holds the key, and the others wait for its end. Here every effect that was tried holds it, so two unknown ones would wait for each other.
They must wait only while a holder's call may run, and for all eight holders. A claim's answer names one holder, and `HolderFound` says only whether it is open, so both need a new form.

**Test.** `SharedKeyTest.anEffectIsNotGivenUpWhileAnEqualCallRuns`, expected to fail.
