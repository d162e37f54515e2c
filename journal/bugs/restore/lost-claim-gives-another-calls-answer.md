# A call gets another's answer if the archive has lost the claim on their key

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by.** A model, testing from outside, on real processes.

**How it showed.** Two different open calls had one chosen key. The first acted, and the archive then lost its end. After `--incomplete` the second was sent first. It read as succeeded, with the first's answer, and had never acted.

**Cause.** A key is claimed only just before a call. The claim was in the lost end, and a key with no claim counts as free.

**Tried and taken back.** An incomplete restore made every open call with a chosen key unknown. The test then passed, but `NewHistoryTest.aChainWithChosenKeysNeedsNoOperatorEvenIfTheArchiveIsIncomplete` and one of `ChosenKeyTest` failed. Every application that uses its keys rightly would lose the reason to choose them, and follow-ons and retried commands would still be exposed.

**Not built.** Every doubted call could register its key before the release, and both calls be held where two differ. That needs a new kind of claim, a pass over the effects on disk, and a release that waits for every group. The restore cannot compare them itself, since a node restores only its own groups. Neither would cover a call whose command is lost and never retried.

**Weighed, and not built.** A restore could compare the open calls within each group, as it already reads them. The test would then pass, though the bug would stay for two calls in different groups, which claims exist for. It would also have to match hosts as claims do, since two providers may rightly get one key. A provider's mark of a replay tells nothing either, because a restored call may replay its own lost attempt.

**That last case has no fix.** In one run the lost end holds a command whose call used the key, and its client never retries. In the other there is no such command. The archives are equal, a later call with that key must be sent in the second, and the provider answers alike. The case of two restored calls can be fixed, and has not been.

**Test.** `RestoredKeysTest.aCallIsNotSentWithAChosenKeyWhoseClaimTheArchiveHasLost`, which is expected to fail.
