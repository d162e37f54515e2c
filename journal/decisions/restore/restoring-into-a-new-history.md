# Restoring into a new history

Status: in force.

It replaces [going on after a restore](going-on-after-a-restore.md).

## The problem

A restored cluster kept its name, so it had to guess what its lost part had done under that name. Sequences jumped to a number made from the time of day. A receiver that was
2^23 ahead was taken for the sign of another restore. Commands got 429 until each receiver had answered. Every follow-on effect was unknown for ever, even with a chosen key.
Five known issues came from these guesses, and a trial restore fenced the live cluster out.

## Keeping IDs apart

| Option | Why not |
|---|---|
| Keep the name, and jump sequences by a count of restores | Two copies of an archive count alike. Sequences have 53 bits, too few to draw at random. |
| A new name, and an origin in every effect's row | Every part of a queue assumes one source: its fence, lease, `taken` pages and closed ranges |
| **A new name, and a new number for each destination** | Chosen |

The old number is *retired*: it keeps the old name, finishes its open effects, fences the old source once, and then needs no queue. A group could already have two queues for one name,
after a change of kind. Peers already refuse another cluster's name, and clients already follow one. So the jump, the 429s and the jump of epochs were deleted with nothing in their place.

The first epoch is 60,000 above the archive's. Fences do not wait for the archive, and a restore from another copy may have gone higher still. A retired destination that hears `stale-view`
before its first confirmed fence therefore logs a *lift* for its own views. A deposed primary cannot commit one. Lifts are whole epochs, since two destinations at one receiver would otherwise outbid each other.

A log that an earlier release restored, and whose sequences had not jumped yet, retires its destinations in the same way, under a random name. The open effects of a receiver that it had not yet asked all become unknown, which is stricter than the guess was.

## One cut for every node

| Option | Why not |
|---|---|
| Every node derives the cut from `--at` | With no time given, nodes differ while the old cluster writes |
| A plan file that the operator copies | One more step, and yesterday's file restores yesterday's state with no error |
| Blank nodes restore on a command, as for `init` | Progress and errors would need the status API, and a failed node would be left with a map and no state |
| **The first node stores the plan in the archive** | Chosen |

A take-over's plan is its parent's one successor, stored if absent, so two operators cannot found two successors. A node *claims* its place when its folder is whole. That tells a late node from
a second disaster with no clock, and gives no disk identity out twice. The price is that a drill writes a few small objects, unless it is given another folder.

## The ledger needs answers

The first guess was that the log held every outcome. It held only what each handler decided, and a receiver forgets a closed effect. Replaying those decisions would be wrong, since they read the records of dropped commands.
Cutting each key at its next quiet moment would need the borders between decisions, which entries lack. So an archived group now logs the answer in the step that closes an effect with a handler.

| Each answer | Log an order, without and with it | A primary's time |
|---|---|---|
| `{}`, as in the lab | 727 and 747 bytes | Within the noise of 5% |
| 1.5 KB of JSON with one random field | 727 and 1,005 bytes | 14% more, about 12 µs an order |

Those are from `testing/primary-cost` on the plain Larkfield, with two processes of each kind taking turns. A cluster with no archive pays nothing.
Logging only the status would be nearly free, but handlers read a charge's ID from the body. Answers are compressed with the steps, which every backup unpacks; a part that only a restore opens was not tried.

Follow-ons are matched by command, destination, path and body, not by a count, since siblings may run in another order. The matches wait in one row for each command, which is read only for commands from before the cut.
A later history's outcomes count only by ID. If it emitted a call of its own for a kept command, that command's open effects at the same destination become unknown, since two branches' equal calls cannot be paired.

A test found that a follow-on which took its outcome from the ledger made its receiver look restored, as that had never taken the sequence. Such sequences are now excused.

## Where doubt ends

The first version took any `repeat` to say that a call was not made, so that nothing which follows from it was. The simulator showed a double action in 2 of 400 seeds: a third party had rejected the lost history's call
and kept no record, and that history had gone on from the refusal. Ending doubt only on a success would have passed both seeds, but not a refusal that is followed by a success, which a third seed then showed.
So a `repeat` ends doubt at a fenced destination, and elsewhere only with `--and-follow-ons`. The effect carries that mark to its descendants, with the number of restores that it covers. `resolve` does not end doubt: if the lost history made the call, it may have made the next.
A receiver's "not taken" does not end it either, since the lost history's operator may have given the effect up and run its handler.

## Room for timers and messages

`HistoryStart` is the one place that edits a restored state, and groups are cut by one reading of the hybrid clock. Timers and messages need only wait while a `RESTORE` or `DRILL` hold stands, and add their steps to the ledger.

## Speed

One node's folder on four cores, from a folder that held 512,000 orders of the plain Larkfield and was in the page cache:

| From | A new process | Once the JVM is warm | With 20 ms added to each request |
|---|---|---|---|
| 432 MiB of log in 24,000 objects | 5.1 to 6.1 s | 1.9 to 2.9 s | 21 s, of which 12 for the plan |
| 245 MiB of checkpoints | 4.0 to 4.3 s | 0.9 to 1.2 s | 10 s, of which 8 for the plan |
| The log, dropping 392,000 commands and listing 2.4 million effects | 12.9 s | | |

At the warm rate, 14 million orders would take about a minute from the log alone.
One run at that size, with 13.95 million orders in a folder of 20 GB, read 6.3 GiB and built one node's 7.7 GB in 16 s, on 16 cores of which it used five. The page cache was not emptied, and the node was not started.

The first version read one segment at a time, which took 6.0 to 6.4 s here and so looked harmless. At 20 ms it would have taken eight minutes. The number of segments follows time and not load, and
a checkpoint was due only after 128 MiB or 21 hours, so an ordinary day's cluster could have had 15 million to read. Segments are now read 32 ahead in each stream, and a checkpoint is due after half an hour.

## In the simulator

`RestoreRun` restores up to three times in a seed. Its checker first demanded a fail-over of every archive for which effects waited, and one seed in 120 failed that after a history of six seconds.
A group that is lost before it has archived that its effects wait counts as incomplete. The checker now excuses only a group that has made no call.

A thousand seeds with 1,658 take-overs and 380 drills pass, and each of six planted mistakes is caught within 50 seeds. The simulator runs no import.
