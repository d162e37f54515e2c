# The fixed seeds met an unknown message only by luck

Status: fixed.

**Found by** CI at 8a60d493. `SimulationTest.fixedSeedsKeepEveryPromiseAndReachEveryRareBranch` failed, because none of seeds 1 to 500 reached `Rare.UNKNOWN_MESSAGE_SETTLED`.

**Cause.** A message becomes unknown only if the archive has it as open, and lacks a later part of its sender's log that its target has heard of. That needs an archive that effects do not wait for, which about 17 runs of messages have in those seeds, and nothing in them arranged such a loss. Two of them met one before 7866df2e. That commit made a contact's row 8 bytes longer, and the runs have taken other courses since.

**Was it the product?** That was the first guess, since 7866df2e and 061c4d0a changed messages and restores. Seeds 1 to 10,000 have 265 such runs:

| Code | Runs that settled an unknown message | Runs in which a message ran twice |
|---|---|---|
| Before 7866df2e | 45 | 0 |
| 7866df2e | 25 | 0 |
| 8d22a52f | 26 | 0 |

At one run in ten, 17 runs miss the branch about one time in six. The fall from 45 to 25 is large for chance, and no cause was found for it. But 7866df2e changes neither the op that a contact notes nor how a restore judges it, and no message ran twice, with the old workload or the new one.

**Fix.** With such an archive, three restores in five follow a planned loss, in `RestoreRun.loseEndOfASendersLog`. Every message fails for a while, so that the archive has it as open. Then one group's primary loses the archive, the messages may run, and the cluster is destroyed. The other restores, the seeds and the checks are as they were.

**Test.** The same test. Its seeds now settle an unknown message 439 times. In seeds 501 to 4,000, 64 of 85 such runs do, and none fails. With `MessageCut` patched to see no gap, ten runs of the fixed seeds break "a message and its outcome run once".

The next rarest branches are reached 7, 8 and 9 times, and were left alone.
