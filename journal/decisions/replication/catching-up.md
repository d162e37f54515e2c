# Catching up

Status: in force.

## The problem

A restarted node should have caught up in 30 s at peak, and an empty disk in 3 minutes. On
[five machines](../../measurements/speed/separate-machines.md#thirty-minutes) a node that had been down for 2 minutes was not done after 8, and an
empty one had 42 of its 64 groups after 2. And [a check from outside](../../measurements/checks/outside-check.md) saw 15 groups stay down for 9 to over
30 s with four intact members running.

## Groups that stayed down

Reading the code gave two causes. A script reproduces each, and failed before its fix.

**A far-behind replica was made primary, and then waited for a snapshot.** A wish skips *nodes* that look unfit, but after
restarts all look unfit, and nobody knows how far one log lags until the reports are in. The new primary then needed one of its node's
four snapshot slots, while the others' patience doubled from 3 s to 12.

| Option | |
|---|---|
| Put log positions in heartbeats or wishes | Not built. A wish is made before the logs have stopped, and heartbeats would grow with the groups. |
| Let it wish itself away | Not built. It needs two more wishes, and the next in line may lag as well. |
| It yields to the holder of the best log, as in a planned hand-over | Chosen. It costs one more view change and no timeout. Each step goes to a better log. |

It yields if it would need a snapshot, or if it lacks over 200 entries and the holder looks as fit as itself. Its own
snapshot starts all the same, in case the holder cannot lead. We first thought that this must end, but a holder that cannot
hear a majority was yielded to for ever. After three failed views a candidate now fetches the entries instead.

**A group with two members that are up to date cannot commit, whoever leads.** It needs a third member's snapshot, and that
queued among those of groups that were serving. The primary now marks its advice as urgent, and a node starts no other snapshot
while an urgent one waits. In the script, 11 of 24 groups are stuck, two nodes lag, and a snapshot takes a second:

| | Until all serve |
|---|---|
| Before | 17.9 s |
| Yielding, and urgency for every lagging member | 16.1 s: both nodes took the same groups |
| Urgency only for as many members as make a majority | 12.0 s |

Such a group is still down for as long as one snapshot takes, and those ahead of it.

**On real machines at peak this gained nothing:** [the next check](../../measurements/checks/outside-check.md#the-slow-recovery-timed-again) saw such groups down for up to
33 s. The script's snapshots take a second from any source. There, yielding gathered the primaries on the first node to boot, which then
served nearly every snapshot while overloaded, at 5 s each. Taking urgent snapshots from any member with the whole log is the next thing to try.

**After a power cut of all nodes** the last group served after 11 to 18 s. The protocol is little of that. In a script with boots
0 to 1.5 s apart, every group served within 0.1 to 2.1 s of the third boot: at worst one grace period to boot, and one for a later node's report.
The rest was not traced. We take it for starting five JVMs, and for code that is not yet compiled. Nothing was changed for it.

## What bound a snapshot

Not the limit of 60 MB/s: the empty node had taken about 10 MB/s, by estimate.

1. **Chunks queued behind checkpoints.** Both ends used the two writer threads, in order of arrival, and a round puts 64 folds
   there at once. With one chunk in flight, a transfer stood still during either end's rounds, which at peak is most of the time.
   Chunks now have their own threads. The source reads one ahead, and the taker stores while the next one travels.
2. **Sorted rows were treated as a checkpoint:** hashed, sorted again, held on the heap, written under the flush lock and compacted.
3. **A slow snapshot was outdated when it arrived.** A primary kept a fixed share of log, 30 MB for an average group, whether
   or not anyone could use it. A transfer that outlasted the share began again.

The first and third were found by reading, and the third has a script. Their shares of the 8 minutes were not measured.

### Rows or files

RocksDB's files hold all groups, so none can be sent as it is. `experiments/storage/run SnapshotBench 12` copies 64 groups with
9 million customers and 5.8 million orders, on one thread of a busy machine. These are CPU seconds, of two runs side by side:

| Design | Sent | Source | Taker |
|---|---|---|---|
| Rows in zstd, stored as a checkpoint (before) | 1,295 MB | 24.0 | 51.1 |
| **Rows in zstd, written straight into files** | 1,295 MB | 25.6 | 18.5 |
| Files that the source builds; the taker scans them for its key filters | 2,137 MB | 21.5, 23.3 | 10.1, 10.2 |

Files are cheapest for the taker, but it leads nothing and has cores to spare, while its network is the limit. So the second was kept.

Two designs were only reckoned. Serving the log from disk reaches back 44 s at peak within the 2 GB allowed, about what memory does.
Sending only the buckets that have changed saves little unless the absence is much shorter than a bucket, a quarter to a half of the retention.
It would pay with a retention of days, where a node that is away for minutes at peak still copies every group whole.

### Which log to keep

A part of what a member lacks is of no use to it. So a group now keeps all of that or none, out of one budget for the node, and nothing for a
member that is out of reach. What follows a snapshot in flight, or is owed to a member that answers, may take all 640 MB; what is kept for a silent one
goes once three quarters are used. A long absence thus costs some groups a snapshot, where it used to cost all of them one.

Only the primary and a snapshot's source keep this log. A view change during a busy group's transfer still wastes it.

### Pace

The rate is now shared as chunks come, so a stalled transfer leaves its part to the others. A group that lacks no copy is only
moving, and gets a quarter of the rate, by estimate a little more than moves had reached before.

The threads' priority took three tries. At the writers' low one, on cores with no idle time, snapshots of 1.4 MB took 5 s while their groups were down.
At the normal one, the slowest of four surviving machines gave them up to a whole core while its loops waited for one, since all four slots
tended to go to one source. Now only urgent snapshots have the normal priority, and the others take two slots a source at most.

## On five machines

Single runs on 8-core virtual machines with 60 s of retention, at about the rate that four of them carried that day. So **none is at peak**, and
a group's snapshot was only 15 MB. No request went unanswered, no view changed falsely, and the audits were clean.

| Case | Orders/s | Commit | Until every group was whole | Waits meanwhile, p99 / longest |
|---|---|---|---|---|
| Restart after 10 s | 60,000 | 243e2a4 | 11 s | |
| Restart after 2 minutes | 50,000 | 819df5a and changes to hand-overs | 44.5 s | 137 / 610 ms; before it, 99 / 606 |
| Empty disk | 50,000 | The same | 31 s | 367 ms / 8.7 s |

No snapshot was outdated. The empty node took 1 GB in 29 s, about 35 MB/s. At that pace a day's orders, about 4 GB, would take 2 minutes.

**After 2 minutes the target of 30 s is missed.** 31 groups came by snapshot and 33 by log, and the log was the slower. The node twice ran out of room for
entries and took none for 8 and 4 s, about half of which went to the store's flush, on one thread. With so short a retention, those groups' log was also four times the
size of their snapshots. A flush on four threads was written but not measured, and is left out, since it changes how staged files are named. A choice by size was not built. At peak no design would do: two minutes' orders are 2.6 GB even as
snapshots, and the live log leaves 85 MB/s of the network.

**The wait of 8.7 s** came when the slowest survivor, whose loops were already running or waiting for a core three quarters of the time, also served snapshots and
swapped its groups' members. It answered 429 for some 6 s. That led to the last change of priority above.

## The hot group that answered nothing for nine seconds

[That run](../../measurements/speed/one-hot-group.md#one-group-again) could not be repeated. In a like one, with 4,000 orders/s on six starved cores and the primary killed, the
view change took 37 ms and the successor's fold 480 ms, and yet for two more seconds it answered nothing. So replication does not explain it, and the take-over is the
suspect.

The run did show a share that the host can have. Checkpoint rounds, at nice 19 among other work at nice 10, took up to 25 s, and a new primary
must fold all that they leave. Checkpoints now move to four threads of normal priority for 30 s once a round has run for 8 s, or the log
that they have yet to cover passes 480 MB, as it does on a node that is catching up. In a second run no round reached 8 s, so it shows nothing about the gain.
