# A call gets another's answer if the archive has lost the claim on their key

Status: open.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** Two different open calls had one chosen key. The first acted, and the archive then lost its end. After `--incomplete` the second was sent first. It read as succeeded, with the first's answer, and had never acted.

**Cause.** A key is claimed only just before a call. The claim was in the lost end, and a key with no claim counts as free.

**Fix.** None has been tried. Holding every call with a chosen key would leave an operator with calls that are nearly all safe. A narrower fix is for every doubted call to register its key before the release, and to hold both calls where two differ. A key's claim may be in any group, so the release would have to wait for all of them. That would not cover a call whose command is lost and never retried.

**That last case has no fix.** In one run the lost end holds a command whose call used the key, and its client never retries. In the other there is no such command. The archives are equal, a later call with that key must be sent in the second, and the provider answers alike. The case of two restored calls can be fixed, and has not been.

**Test.** `RestoredKeysTest.aCallIsNotSentWithAChosenKeyWhoseClaimTheArchiveHasLost`, which is expected to fail.
