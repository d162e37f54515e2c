# After a power cut, a declined card waited for an operator

Status: fixed.

**Found by** a model that read [the fix which caused it](refusal-is-believed-after-a-full-restart.md).

**How it showed.** After a restart of all nodes, a keyed call of an earlier command was declined twice, with no mark of a replay. It then waited for `release`.

**Cause.** Every such refusal was doubted, since a lost history may have used the key. But a provider that remembers a key does not run the payment again.

**Fix.** A preset's refusal with the status 402 or 2xx is final, since it comes from running the payment. The first form [believed too much](paid-call-is-refused-after-snapshots.md). [Other refusals still wait](bare-refusal-waits-for-a-release.md).

**Test.** `FullRestartTest.onlyAPresetsDeclineNeedsNoOperator`.
