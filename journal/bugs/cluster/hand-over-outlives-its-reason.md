# A hiccup cost a node its groups after it had passed

Status: fixed.

**Found by** a model, when a change to the log's records shifted the timing of a simulated test.

**How it showed.** A disk counted as slow for 80 ms, and its node handed over 200 ms after that had ended. Over 100 starting times the test's script
moved the group 6 times before that change, and 88 times after it.

**Cause.** A hand-over is announced 300 ms ahead, and was made whatever happened in between.

**Fix.** A node drops its planned hand-overs when its reason to give groups up ends. The script then moved the group at none of the 100 times.

**Cost.** A node that is unwell for under 300 ms at a time keeps its groups.

**Test.** `TransferQueueTest.aHandOverIsDroppedIfItsReasonPassesDuringTheNotice` and
`HandOverScriptsTest.whileEveryNodeIsShortOfProcessorTimeAPrimarySitsOutAHiccup`.
