# `check-upgrade` printed a secret

Status: fixed.

An outside check by a model found it. A jar's `register` failed with an error that quoted a setting, and the command printed the secret where `semel deploy` printed its reference.

**Cause.** `JarChecks` reported the exception without `ApplicationSecrets.conceal`.

**Fix.** It conceals all that it quotes from a jar. It and `NodeJars` are the two places that register a jar with filled settings and report its errors.

**Test.** `CheckUpgradeTest.aSecretThatAJarsErrorQuotesIsShownAsItsReference`.
