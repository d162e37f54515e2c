# With an archive, a claim that could get no answer took 12 s to fail

Status: fixed.

**Found by** two models that tried to break [a fix](slow-archive-starves-answers.md), which caused it. During an upgrade from e93facdb, each call whose key an old group kept waited 12 s, not 4. By reading, so did a listing of effects while a key's group was down.

**Cause.** The asker waited for the archive whether or not the key's group could answer at all. That cost was known, and wrongly judged small.

**Fix.** It waits longer only while it hears most of that group's nodes, at level 8 or above.

**Test.** `OpenClaimsTest.aClaimDoesNotWaitLongForAGroupThatCannotAnswer`.
