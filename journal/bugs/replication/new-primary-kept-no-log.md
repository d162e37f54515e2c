# A new primary had kept no log for an absent member

Status: fixed.

**Found by.** A model, checking a changed test.

**How it showed.** A test of kept log failed whenever the balancer handed its group over, and had been pinned to one primary.

**Cause.** A backup kept only an even share of a quarter of the budget, however hot its group was.

**Fix.** While a member is unwell, a backup keeps all its entries as long as the node's kept log is under half of its budget. Primaries may use more,
so backups are the first to let go.

**Cost.** No more memory than was already allowed, though it is used more often.

**Test.** `HostScriptsTest.aNewPrimaryHasKeptTheLogForAMemberThatIsAway`. `aHotGroupKeepsMoreThanAnEvenShareOfLogForAMemberThatIsAway` is no longer
pinned.
