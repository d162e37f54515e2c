# The manual did not say that an older archive's retries are held despite `stable-names`

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** After an incomplete restore of an archive of feature level 7, the keyed calls of retries became unknown, though `stable-names` was set. The release that wrote the archive sends them.

**Cause.** [A retry is held unless the log shows the length of its key's period](added-destination-changes-a-retrys-key.md), and those archives do not. That was meant, but the manual left it out.

**Fix.** Only the manual has changed, and the calls are still held. We considered working the length out from the logged key lifetimes. The log lacks `idempotency-retention`, keeps destinations that are no longer declared, and keeps the shorter lifetime while effects are open. A wrong guess charges twice, while the hold costs an operator's time, and ends once a group has had a primary of this release.

**Test.** None is new. The script that showed this expects the calls to be sent, and so still fails on that point. Its check that each call acts once passes.
