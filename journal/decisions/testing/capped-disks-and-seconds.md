# Capped disks, and what each second asks of the nodes

Status: in force.

## The problem

At the peak, four of six runs with data on the disk refused orders, and none of six with data in memory. The suspicion is that checkpoints delay the log's syncs.
The lab could not test that. It showed no sync's time, no refusal that a retry made good, and no steal. Its only slow disk delayed each sync by a fixed time, whatever else was written.

No run at the peak was made for this page, since other work filled the machine. These are the instruments, and not the trace.

## The cap

| Option | Verdict |
|---|---|
| A queue of bytes in `FaultyDisk` and `FaultyStore` | Not built. The store's files and RocksDB's threads pass neither wrapper, so their bytes and their timing would be guessed. That timing is the thing under suspicion. |
| The kernel's throttle on the machine's own disk | Not tried. It would also cap each node's reads of jars, and the nodes would still share a file system. |
| A loop device for each node, throttled, with ext4's journal | Tried. In runs of three nodes at 100 and 300 orders a second, the cap saw only 62 of 149 MB, and 104 of 205. |
| **The same without a journal** | Kept. At 300 orders a second, with a kill and a return, the cap saw all but 12 KB of 236 MB. |

**Wrong guess:** that a node's syncs make nearly all of its disk's writes. Under cgroup v1 a write belongs to the thread that submits it, and the journal has a thread of its own.
It wrote about 30 KB for each commit, and a node that starts makes a thousand commits. The test that asks for more than half of the bytes to be capped found it.
The machine on which this was written has no journal on its own disk either. A user's disk usually has one, so a sync that waits for a journal's commit remains untested.

`dd` under a cap of 10 MB/s wrote 21 MB at 9.9 MB/s. Cgroup v2 would cap write-back too. It is not supported, because no machine at hand could test it.

A stall stays in the wrappers, since it needs no root, and a sync that never ends is all that the log sees of one.

## Each second

- **Refusals are two figures.** The report had only requests that were never answered, counted in the second of their schedule. A live line cannot know that until 20 s later, so it shows them by their end. The nodes' own count of 429s shows trouble that retries hide.
- **Slow syncs are timed in the lab's wrapper,** which already read the clock before and after each sync. A quick sync costs one comparison more. A slow one is queued, and the thread that already polls the fault files appends it to a file. A count in the status would have changed the product, and would be lost while a node is frozen.
- **Readings of the nodes now fall on the ends of the run's seconds.** Before, they fell 0.7 s into each.

## Steps

The first draft parsed each step when its time came, so a typing error ended a run after minutes. All are now checked first.
A `freeze` sleeps between its two signals. As two steps with times of their own, a late first signal would shorten it.

## Halving the lab's CPU: not tried

It needs a quiet machine. [Five attempts](cheaper-lab.md) give the parts below, from profiles at different rates; nothing here is a new measurement.

| Part | µs an order, of about 60 | What could go, by estimate |
|---|---|---|
| Services: 6.25 calls of about 5 µs | 31 to 37 | See the next four rows |
| Of that, HTTP/2 and TLS | 10 to 15 | 9, with an HTTP/2 of their own. But the peers are compared under the present code. |
| Of that, sockets and sleeps | 5 to 8 | Little: longer ticks change the delays |
| Of that, the receiver library | 6 to 9 | None. The lab must test it under load. |
| Of that, two syncs | 6 to 8 | 1 to 2, with one sync |
| Load | 14 to 19 | 1 from drawing each arrival once, and not in every shopper. Most of the rest is the product's client. |
| Audit | 5 to 8, of which its checks are 2.4 to 3.4 | 2 to 3, by checking records in their buffers |

That comes to about 45 µs, and not 30. Syncs, ticks and compilers cost by the second and not by the order, so the figure should fall as the rate rises. Measure it at 160,000 before changing anything.
