# The baseline

Status: superseded by [From 10,000 orders a second to 50,000, and why not 80,000](speed.md).

Commit `e1fb0d6`, "Baseline: settle orders end to end on five nodes", is the first on which the main
job ran from start to finish. Later versions are measured against it with the same command:

    bin/larkfield bench --rate N --duration 60 --sync-delay 2ms

**The highest rate that it was seen to hold is 10,000 orders a second.** It settles 20,000 with a
clean audit, but missed the limit on waits.

These are single runs on one 32-core EPYC machine that was also building and testing other code, with
the load averages shown. So 10,000 is a floor, and a quiet machine may hold 20,000.
Compare versions only by alternating them on one machine.

| Offered | Load average | Held | Wait p50 / p99 | Dispatch p99 | Nodes' CPU an order | Bytes to a backup | Memory a node | Audit |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 44 at the end | yes | 5.7 / 15.5 ms | 18 ms | 1,022 µs | 2,727 | 3.7 GB | clean |
| 15,000 | 78 to 99 | no | 6.9 / 45 ms | 51 ms | 672 µs | 2,665 | 3.6 GB | clean |
| 20,000 | 95 to 148 | no | 23 / 1,226 ms | 611 ms | 628 µs | 2,629 | 3.5 GB | clean |

These read back one order in ten. A run at 20,000 a few commits earlier (`339fc79`, load average 41)
read back all 1,532,274 orders with a clean audit. Its p99 was 837 ms over the whole run, and 19 to
24 ms in the seconds sampled from its calmest stretch.

What the figures showed:

- The nodes used 10 cores at 10,000 and 13 at 20,000, so most of the cost did not depend on the rate.
- An order cost a backup 2.6 KB against a target of 700 bytes. Entries were not yet compressed.
- When the machine was starved of CPU, nodes took each other for dead, and balancing then handed the
  groups back. No promise broke.
