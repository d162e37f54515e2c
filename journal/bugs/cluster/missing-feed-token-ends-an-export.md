# A feed's token was withdrawn as soon as its file was missing

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** `feed.token` was absent from the nodes for 2.5 s. `semel export --follow` got 401 and exited, though the manual allows five seconds.

**Cause.** `feed.token` and `monitor.token` are optional, so a missing file read as a good one with no tokens. So did one in a folder that could not be searched.

**Fix.** A file that had tokens must stay missing for five readings, like any other. One that cannot be looked for changes nothing.

**Test.** `TokensTest.anOptionalTokenIsWithdrawnOnlyOnceItsFileHasStayedMissing`.
