# A drill's folders were imported, and could never be released

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** `semel backup import` took a drill's folder, and `restore --take-over` succeeded. The new cluster acknowledged commands, but `release` refused for ever, and told the operator to take over.

**Cause.** A drill's hold is in its groups' state, and no restore clears it.

**Fix.** The import refuses a drill's folder, and says that its records can be exported.

**Rejected.** A take-over could clear the hold. But a drill is there to be given trial commands, and their open effects would then reach real providers.

**Test.** `RestoreCommandTest.aDrillOfAClusterThatIsStillWritingServesAndCallsNobody`.
