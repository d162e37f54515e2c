# The simulator believed the restore that it was checking

Status: fixed.

**Found by.** A model that asked why no seed had shown the restore bugs that were found on real processes.

**How it showed.** The plan's own verdict relaxed the checks, any line of the findings excused an action, and a refused restore was skipped. With `effects-wait = false` no call had to be listed. One detachment excused a group from `ArchivedFirst` for good. The operator never detached, met no copy, fork or pruning, asked no survivor, and went round the trial and the release's check.

**Fix.** `AcrossHistories` has one invariant, and only `Losses` excuses anything, call by call:

| Excused | If the world knows that |
|---|---|
| A missing line | The call did not wait for the storage, and the storage lacks an entry behind it |
| A second action | The operator said that retries were over while this one was to come, or no node, file or fenced receiver was left to show the loss |

`RestoreRun` fails a restore that refuses, doubts, drops or holds without such a reason. `Disasters` draws the steps, which use the shipped trial, survivors' evidence, end of a detachment and check of a release. It draws no purge, wrong clock or accepted fork.

**Wrong guesses.** An entry in the storage is not always readable: one beyond a hole is not, until a checkpoint bridges it. And disks that are put back can undo a release.

**Tests.** `AcrossHistoriesTest`, and the patches `86*` of `testing/mistakes`.
