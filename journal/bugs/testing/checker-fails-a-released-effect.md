# `check-receiver` failed a correct receiver

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A service that gave an effect's ID back during the race with a fence failed "no call slips past a fence".

**Cause.** The check wanted `accepted` for every effect that `taken` had listed, even one that was only in progress.

**Fix.** The check lists again when the race is over. An effect that was in progress and is then gone must have been refused as
`stale-view`.

**Cost.** None.

**Test.** `CheckReceiverTest.aReceiverThatGivesIdsBackPasses`.
