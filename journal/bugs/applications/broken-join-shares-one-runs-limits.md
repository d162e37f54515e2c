# A broken join's handlers share one run's limits

Status: open.

**Found by** [a model that read the code](../../measurements/checks/trying-joins-and-workflows.md), and shown by the test below.

**How it shows.** Of 32 joined calls 31 succeed, and then one is refused. The second handler emits three effects for each outcome, and the run fails with "at most 64 effects". The outcome stays pending. Had the refusal come first, each success would have had a run of its own.

**Cause.** The outcomes that have waited are handed on in the run that breaks the join. A saga's join stores its undos in the same way.

**Not built.** Handing them on in later runs needs a timer or a message for each, and a rule for a restore between two of them. Raising the limits would only move the failure to the entry's size.

**Test.** `JoinTest.eachOutcomeOfABrokenJoinMayEmitAsMuchAsARun` is expected to fail.
