# After a power cut, a declined card waited for an operator

Status: fixed.

**Found by** a model that read [the fix which caused it](refusal-is-believed-after-a-full-restart.md).

**How it showed.** After a restart of all nodes, a keyed call of an earlier command was declined twice, with no mark of a replay. It then waited for `release`.

**Cause.** Every such refusal was doubted, since a lost history may have used the key. But a provider that remembers a key can then only replay its answer, or say that the key is in use or was used.

**Fix.** A refusal is final if it says neither. That holds for a 402 with a JSON body, and for a preset's refusals, because each preset lists those other replies apart. [Other refusals still wait](bare-refusal-waits-for-a-release.md).

**Test.** `FullRestartTest.aDeclineOrAPresetsRefusalNeedsNoOperator`.
