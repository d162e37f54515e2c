# A node whose disk has little to spare catches up slowly

Status: open.

**Found by** the row `cheap-disks` on separate machines, and traced by a model.

**How it shows.** At the peak, a node writes 110 MB/s to a disk that is capped at 125. One was away for 42 s, with its boot. It took seven snapshots, and then seemed to stand still: its log stayed at 1,360 MB, it said that it was short of memory or disk space, and it led nothing. That was still so when the run ended, 20 s after the load.

**It had not stalled.** Its disk wrote 125 MB/s in every sample. The peers' counters show what it took:

| MB/s | Log taken | Written | Ratio |
|---|---|---|---|
| A node in step | 59 | 110 | 1.9 |
| The returning node, once the load had ended | 60 to 65 | 125 | 2.0 |

The other 57 groups came by log, and each byte of that is written to the log and then to the store. The node had missed 2.5 GB, and gained about 3 MB/s under load. With no load it needed 35 to 40 s, by arithmetic. The log's size counts segments that are used again, so it shows no progress either way.

**The limit.** Ten seconds of the peak are 1.1 GB of writes. With 15 MB/s to spare they take 73 s, so the target of 10 s needs about 220 MB/s.

## In the lab

Three nodes with heaps of 512 MB took 400 orders of 20 KB a second, which is a fifteenth of the peak's bytes and of its memory. A node in step wrote 8.9 MB/s. One was away for 22 s, with its boot. These are single runs on a crowded machine.

| Its cap, MB/s | Primaries keep for it | Snapshots, for 16 groups | From its boot until it was in step |
|---|---|---|---|
| 8 | All their spare memory | 6 | 56 s, of which about 15 came after the load |
| 10 | The same | 7 | 42 s, under load |
| 10 | A quarter, while it is slow and short of room | 32 | 46 s, under load |

The lab does better than the machines. Its node stored less for each byte of log while it was behind, we suppose because larger rounds merge more writes.

Each audit counted 0.2% of the answers as impossible. That is the share of such orders that exceed 256 KiB, for which 413 is right, though the statuses were not recorded. The lab now refuses so large a median.

## Wrong guesses

| Guess | Finding |
|---|---|
| Groups that await a snapshot pin the log, or snapshots wait for memory | No group pins the log, and a snapshot waits only for disk space |
| Each round logs the unsynced entries again, and so feeds the next | It does, but that was 3 to 4% of the log. It was left. |
| A snapshot writes 30 MB where a group's log takes 70, so primaries should let go sooner | The last row above. A group that has its snapshot lags again at once, and is dropped again. |

**What changed.** The warning now tells a lack of space from a lack of speed, and counts the groups that are behind (`StatusReporterTest`).

**Why it stays open.** The next step is to leave most groups without entries while a few catch up by snapshot, in an order that the node chooses. That is a new mechanism. The simulator's disks have no rate, so there is no test.
