# The feed exported a destination's credential

Status: fixed.

**Found by** a model, by reading. A test confirmed it.

**How it showed.** A provider quoted the request's credential in its answer. [The key's history masked it](history-shows-a-credential.md), but the feed had the same line whole.

**Cause.** Only listings of records passed through the mask.

**Fix.** `RecordReport.masked` decides which records to mask, for listings and for the feed. That costs the feed a look at each record's name, off the loop.

**Test.** `ShownSecretsTest.theFeedHidesIt`.
