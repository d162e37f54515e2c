# A token with `show` read the jars' settings

Status: fixed.

An outside check by a model found it. `semel key show semel cluster` gave the cluster's own records, with the deployed settings, which only `deploy` may read.

**Cause.** The reserved application was refused to commands and queries, but not to a listing of records.

**Fix.** `MapAuthority.isFor`, which every caller's request passes, refuses that too. The application has no calls, timers or messages, and the feed leaves it out.

**Test.** `KeyAndFeedTest.theClustersOwnRecordsAreNotShown`.
