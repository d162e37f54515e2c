# A key's history showed a destination's credential

Status: fixed.

An outside check by a model found it. A provider quoted the request's credential in its answer. It was masked in a kept refusal, but whole in the history and in a failed handler's detail.

**Cause.** Only an effect's bodies passed through the mask.

**Fix.** `Operations` also masks an effect's detail, and the history's records in every page that it lists. The stored lines are unchanged, and [the feed masks them too](feed-exports-a-credential.md).

**Test.** `ShownSecretsTest`.
