# Trying forks, repeated restores and lagging listings

Status: latest.

A model that wrote none of them tried three rules on real processes: [one history holds one log](../../decisions/restore/one-history-one-log.md), [only successes count beside another history](../../decisions/restore/believing-only-successes.md), and [listings prove nothing](../../decisions/restore/listings-prove-nothing.md). It began at 19b68682, and went on at caab865b. Each case ran once, on three nodes. Most had four groups and about 30 orders a second, each order with a call at all three kinds of destination. The services' records were then searched for doubled and lost calls, and a sample of the acknowledged orders was read back.

## What broke

| Find | Now |
|---|---|
| A restore counted as complete, lost six orders and doubled their calls, after lagging listings, a bucket that was put back, and a crash | [Fixed](../../bugs/restore/stray-segment-hides-the-end.md). The same script then passed. |
| The way out of a fork said to restart "with an empty `url`", and a node refuses `url = ""` | The manual and both messages ask for a new, empty archive. |
| That way out left every destination held, and a fenced one halted, since its receiver had seen the lost views | The manual names the release and the new name. The release was run, and the new name was not. |

## What held

No group forked falsely, and no other call was doubled or lost.

| Archive | Tried |
|---|---|
| A folder | Attaching it to a running cluster; kills; a pause; a kill of all; an empty disk; an outage that left a gap, with restarts on the unmounted folder; a fail-over while detached; a renamed folder; a move to a stale copy; a restore followed by fail-overs |
| A mock bucket whose listings lag by 4 to 8 s, with a retention of 32 s | An outage; another host name, with a return to the first, and with a detachment; being put back by 3 s, with a kill; a damaged last segment; a take-over of the running cluster |
| A roll from b3d71c79, then kills and a restore | During an outage; while detached; with all nodes on a copy; after that release's restore; after a fork that it had accepted in place |
| All disks put back | All four groups forked, and stayed so through a kill of all. With the archive there they acknowledged nothing. With it away they took 755 orders, made no call for them, and forked about a second after its return. A restore from beside the running fork served the lost orders, and every retry acted once. |
| Repeated restores | `--at` with open and cancelled calls; `repeat` there; `--at` the same time again; one more that was given up with `--afresh`. No outcome contradicted a service, and each dropped call that had acted was listed. |

`BucketTest` passes against SeaweedFS. Four older scripts, on copies and on repeated restores, pass. One that accepts a fork in place cannot be set up any more, since the fork refuses its first command.

**The scripts' own mistakes.** Some runs reported faults that the manual describes: a restored cluster waits `restart-wait` for a node that is killed at its first start, a full restart holds at-most-once calls, and a restore's unknown effects show only after the timeout. One check found the word "incomplete" in the restore's advice.

## The replaced checks

- `TrueFeed` allows only the bytes that the same entry wrote, where the image lacks the row and that bucket has expired. Another value or op still fails, and a current reader is still compared with the image.
- `ArchivedFirst` allows an incomplete archive only while the committed mode is `DETACHING`, when calls still wait. What left must still be archived.

Both are as strict as their rules allow.

## Not tried

A fork of only some groups, a fork or a roll with `effects-wait = false`, a roll with a fork that the last release had only guessed, adding or draining nodes, messages and timers across repeated restores, and any distant bucket.
