# An application got a secret's reference as text

Status: fixed.

**Found by** a model, testing from outside.

Its secret was the guessable `${file:voucher}`.

**Cause.** `[settings]` were passed on as written.

**Fix.** A node fills in `${env:…}` and `${file:…}`. Other text in braces stays as it is.

**Test.** `DeployTest.everyGroupSwitchesWithNoRestartAndOnlyToAJarThatLoads`.
