# During an upgrade, a call with its own method got 500

Status: obsolete.

**Found by** a model, in a real cluster of levels 6 and 7. A command that needs level 7 should get 429, which clients repeat. It got "the handler failed", and counted as a failure.

**Cause.** The refusal was an exception thrown through the handler. A node's guard replaces each of those with a copy, and the engine's tests have no guard. A handler that caught it would even have committed without its call.

**Fix.** The run records the refusal as it does a broken limit, so nothing that the handler throws or catches matters.

Nodes below feature level 11 no longer share a cluster with later ones, so the refusal and its test are gone.
