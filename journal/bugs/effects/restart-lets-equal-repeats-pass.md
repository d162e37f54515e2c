# A node's restart let two equal repeats pass

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Two equal calls whose key the provider ignores were unknown. While a backup restarted, the second's repeat was accepted out of turn, then the first's, and both acted.

**Cause.** A starting node's first heartbeats name feature level 0. That became the lowest level heard until the next status read, so the primary skipped every question about equal calls, as it does beside an old release.

**Fix.** A node that has named no level is left out of the minimum, like one that is down. A node that has only just started, and knows no level at all, goes by its group's log.

**Tests.** `ClusterHealthTest.aStartingNodeDoesNotLowerTheFeatureLevel` and `SharedUnkeyedCallTest.repeatsTakeTurnsWhileNoNodeHasNamedItsLevel`.
