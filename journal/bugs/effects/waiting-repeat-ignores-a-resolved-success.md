# A waiting repeat ignored a success that an operator had resolved

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A repeat waited while its host changed. An equal call, whose key the provider ignores, acted at the new host and lost its answer. The operator resolved it as a success, and the repeat then acted too.

**Cause.** [At each attempt](waiting-repeat-acts-twice-after-a-move.md) a repeat passed holders that had closed, as it does at the operator's command. An operator's success is not reported to the key's group.

**Fix.** Only the command passes such holders. One that is ahead at an attempt came after the operator's word, so the repeat becomes unknown again.

**Test.** `SharedUnkeyedCallTest.evenIfAnOperatorHasResolvedThatOneAsDone`.
