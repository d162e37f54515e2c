# A purging run's refused call kept the customer

Status: fixed.

An outside check by a model found it. The manual's command tells a CRM to forget a customer, and purges the key. When the CRM refused, both bodies stayed in the kept refusal.

**Cause.** Only orphans' refusals were blanked, and a purging run's own effects are no orphans.

**Fix.** A refused call or message of the purging chain is kept blank too. A first attempt made them orphans, which would also have cancelled them during an outage.

**Test.** `OrphansTest.thePurgingRunsOwnCallsOutlastAnOutageAndTheirRefusalsAreKeptBlank`.
