# A handler that decided otherwise after a restore got another call's answer

Status: fixed.

**Found by.** A model, reading the manual's limits.

**How it showed.** The manual admitted it. With `stable-names`, a run that was made again after `--at` drew its first run's key, and the provider replayed the first call's answer to a different call.

**Cause.** A generated key leaves the body out, and nothing compared the call with the one in the ledger.

**Fix.** The restore stores a hash of each call that a follow-on, a timer or a message made under a generated key, for the key's lifetime. A different call with that key becomes unknown, and gets a key of its own in case it is repeated. So a body that holds a time now needs an operator after `--at`. A part of the log that the archive has lost leaves nothing to compare: there, a run that differs only in a time and one that means another action look alike, and `stable-names` is the operator's word.

**Test.** `RestoredKeysTest.aGeneratedKeyIsSentAgainOnlyWithTheSameCall`.
