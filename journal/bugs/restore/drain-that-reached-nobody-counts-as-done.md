# A drain that reached nobody counted as done

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** The link to the old nodes was cut when a take-over began, and was back at its seal. The command gave no warning, and the new cluster lacked 24 of 1,136 acknowledged orders.

**Cause.** The number of groups came from the first answer. With none, 0 of 0 groups were drained. Answers also added up over time, and a node went on vouching for a group that it no longer led.

**Fix.** [A take-over proves what it keeps](../../decisions/restore/a-take-over-proves-what-it-keeps.md). No answer proves nothing. A node that first answers before the seal stops the take-over, and one that first answers after it is named in the result.

**Test.** `DrainProofTest`, `OldClusterTest.aNodeThatFirstAnswersAfterTheDrainHasProvedNothing` and `DrainTest`.
