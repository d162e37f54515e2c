# One forbidden call starved a destination with OAuth

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Beside one call that always got 401, over half of 600 good at-most-once calls waited more than 15 s.

**Cause.** Any refusal stopped every call until a new token came, and new tokens were asked for up to 30 s apart.

**Fix.** The pause now runs from when a token was fetched, and the token stays in use during it. Calls stop only while its successor is being fetched. If the issuer fails they go on, unless the refusal left a call in doubt, since each further one would then become unknown.

**Test.** `ShapedCallsTest.oneForbiddenCallStopsNoOthersThoughNoNewTokenComes` and `aTokenThatReplacesARefusedOneStaysInUseForItsPause`.
