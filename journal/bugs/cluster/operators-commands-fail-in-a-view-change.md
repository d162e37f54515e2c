# Operators' commands failed on a cold or busy cluster

Status: fixed.

**Found by** a model, reading the code and the journal.

**How it showed.** Every command but `destinations release` failed for a group that was choosing a primary, or that answered 429.

**Cause.** Each request was sent once, because an operator's change has no idempotency key.

**Fix.** For 8 s, a command repeats reads, and changes that were not sent or that a node says were not applied. A change in doubt is still reported, and never repeated. A command's requests share those 8 s, so a group that is down delays it once.

**Test.** `RepeaterTest`.
