# After a power cut, a refusal that is no known decline waits for an operator

Status: open.

**Found by** a model that read [the fix which caused it](refusal-is-believed-after-a-full-restart.md). After a restart of all nodes, a keyed call of an earlier command gets a 400 or a 422 with no mark of a replay. It waits for `release`. [Declines that a preset knows](decline-after-a-power-cut-needs-an-operator.md) do not.

**Why the reply alone cannot decide.** In one run the power fails, and the provider rejects the call's first attempt with 422. In another every disk is put back, a lost history has made the call, and the provider answers a used key with 422. The nodes see the same in both, and a refusal would be false in the second.

**A fix that was not built.** This page first said that no fix exists, and a second model that read it disagreed. The two runs look alike only while nothing is known of the provider. A destination could declare that its refusals are made after its key look-up. A used key would then get its first answer again, so such a refusal would be true in both runs. That needs a new setting, and could not be the default: [some providers check the request first](paid-call-is-refused-after-snapshots.md).

**Rejected.** Believing any refusal once the lost history's calls must have ended rules out only "in progress". A hand-over during that wait would also make the call unknown, since the next primary takes its mark for a doubt.

**Test.** `FullRestartTest.aBareRefusalNeedsNoOperatorAfterAPowerCut` is expected to fail.
