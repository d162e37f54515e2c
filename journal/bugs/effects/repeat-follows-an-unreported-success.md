# A repeat is taken after an equal call's unreported success

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** the model that made [a repeat heed an equal call's success](one-repeat-sends-equal-calls-twice.md), by reading.

**How it shows.** The provider ignores a chosen key. One of two equal calls is repeated and succeeds, and a fault delays or loses its report to the key's group. A `repeat` of the other is then accepted, and acts again. The operator must have looked at the service's records before the first was sent.

**Cause.** The report is sent from memory, and a closed effect leaves nothing to ask.

**Why it is open.** A holder that an operator has given up closes with no report too, and a repeat must pass that one. Telling them apart needs a logged report, or closing only once the key's group has the report. That would delay every outcome of a call with a chosen key.

**Test.** `SharedUnkeyedCallTest.evenIfAFailOverHasLostItsReport`, expected to fail.
