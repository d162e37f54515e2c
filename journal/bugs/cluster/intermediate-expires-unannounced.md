# An intermediate certificate expired unannounced

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With an intermediate that ended in 5 days, `semel status` gave no warning, and the metric gave 800 days.

**Cause.** Only the first certificate of the node's file and of `ca.pem` was read.

**Fix.** The expiry is the earliest in the node's file and among the authorities that signed that chain, wherever they stand in `ca.pem`.

**Test.** `CredentialsTest`.
