# A message's call acted twice after two restores

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** After two restores with `--at` from a complete archive, a fenced service had one booking under two IDs.

**Cause.** That of [the same repeat through a timer](restored-effect-repeats-another-history.md): a message that runs again gets a new command ID. Pairing calls by key or by root would not do, since the message may go to another key, in another group.

**Fix.** The same [rule of inheritance](../../decisions/restore/proving-a-call-safe.md).

**Test.** Those of that page.
