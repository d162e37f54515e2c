# A second check from outside

Status: superseded by [A third check from outside](third-outside-check.md).

A model that had written none of the code checked [the promises](../../../docs/guarantees.md) with a program of its own, written from the manual and kept
out of the repository. **It found no wrong answer and no duplicate, but two of its three runs at a high rate failed.** One met a leak of memory, which is fixed. The other filled its
disks and stopped, which was [fixed later](../../decisions/storage/backlog-on-a-full-disk.md). Neither has a verdict from the lab's audit. [The third](#a-run-that-fits-its-disks), with a shorter outage and a fresh seed, was clean in both checks.

## The promises and their rules

| Promise | The record fails if |
|---|---|
| An acknowledged command is kept (P1) | It cannot be read back at the end, or a key's version is not its number of stored commands |
| Reads and writes are linearizable (P2) | A key's versions go against the order in time, a version has two values, or a condition on a version is judged wrongly |
| A minority refuses, and a bad disk has no vote (P2, P7) | A request is answered by nodes that are cut off, or that need the bad disk for a majority |
| An effect is accepted once, and eventually (P3) | It acts twice, has two IDs, bodies or keys, stays open, or never acts and is not listed as unknown |
| An old view is rejected (P4) | A fenced service accepts a view below one that a client or a service has seen |
| No effect is invented (P5) | A call has no stored command, or comes before the outcome that it follows |
| A repeat runs once (P6) | It gets another answer, or a command is stored though every attempt said `"applied":"no"` |
| An outcome is true (P8) | It is not the service's own verdict on that effect |

## The method

Clients of `outbox` and five mock services share one process, and so one clock. Two mocks are fenced, on HTTP/2 and HTTP/1.1. Two are the addresses of one keyed
destination, for which half of the effects choose their key. One is at most once. They delay calls, lose and cut replies, and answer as gateways. In an outage, one address of each kind
is down, while three keys gain tens of thousands of effects. After its verdict, the checker forges 16 errors into the record, and must catch each.

On separate machines, five nodes had 8 cores, 8 GiB of disk and syncs of 2 ms each. The lab offered 60,000 orders a second, with 60 s of retention, beside the check's 400 requests a second.

| Second | Fault |
|---|---|
| 38 to 110 | The outage, of the lab's payment service too. One node loses power and one is killed; later all five lose power. |
| 120 to 248 | During the drain: a power loss, a split of two and three, two pauses, a moved folder, and a cut in one direction |
| 262 to 288 | Two nodes are cut off, and the other three lose power. One of those returns alone, on the old original of its moved folder. |
| 345 to 368 | The same, with an empty disk |
| 408 to 420 | Two disks are filled to 300 MB, and one to 1 MB |

The runs on one busy machine had 8 groups and no other load. They had the outage, the pauses and the moved, old and empty disks, with kills in place of power losses and no network cuts.

## The runs

| | One machine | Separate machines | The same, with the fix | One machine |
|---|---:|---:|---:|---:|
| Commit | e57397d | 17a34b1 | 83f9617 | 83f9617 |
| Seed | 731904 | 129982 | 129982 | 255443 |
| Attempts | 123,664 | 334,394 | 279,612 | 119,632 |
| Answered 429; 503 | 8,043; 32,392 | 103,233; 107,876 | 83,742; 61,554 | 3,424; 23,687 |
| Commands acknowledged; never answered | 17,881; 996 | 24,633; 14,178 | 31,920; 6,621 | 19,934; 648 |
| Reads answered | 39,423 | 48,671 | 62,614 | 50,996 |
| Effects accepted | 116,142 | 160,425 | 185,574 | 127,684 |
| At-most-once effects left unknown | 54 | 294 | 68 | 47 |
| Median wait; p99 | 43 ms; 27 s | 119 ms; 28 s | 162 ms; 27 s | 4 ms; 27 s |
| Refusals with no majority; the slowest | 14,268; 876 ms | 27,027; **1,702 ms** | 24,846; 845 ms | 14,600; 835 ms |
| Forgeries caught | 16 of 16 | 8 of 16, with no read-back | Not finished | 16 of 16 |
| Verdict | Clean | **Failed: the heap** | **Failed: the disks**; 59 effects flagged | Clean |

Waits run from a command's first attempt to its answer, and include the times with no majority. A client gives up after 25 s.

The third run was read back only after its stores had been moved to larger disks and its nodes restarted. Every acknowledged command was there. The 59 effects are at most once, and
7 of them never acted. They were listed once, seconds after that restart, and those that we read showed as in flight, as [the manual says](../../../docs/calls.md#how-a-call-is-sent) an inherited effect does at first.
With the 9 that showed as unknown, they make the 68 that `semel status` had counted as unknown before. So the listing was probably too early, but a second one did not finish in time. No other rule failed.

### Ended views filled the heap

From the split on, the cluster mostly settled under 15,000 orders a second, and it did not recover when the load ended. A node that led 4 groups had 3.2 GB of live objects, among them the
engines of 125 views and 3.1 million effects. The budget for effects is 512 MB. Each loop's sender caches a relay to the engine that last called through it, and so kept every open effect of
an ended view. The relay now lets go when its engine closes. In the same run with that fix, a node that led 12 groups held 12 engines and 1.2 GB; that count paused it once. The model that found the leak also
wrote the fix, and a second model read it.

### A backlog filled the disks, and the nodes stopped

With the fix, 25,000 to 50,000 orders a second settled between the faults of the drain, and about 12,000 after the old disk. Three million charges were still open when the load ended, and the disks were nearly 90% full.
Being short of disk, the nodes slowed the drain to about 3,000 calls a second, and handed groups back and forth. The disks went on filling with no commands, through the 512 MiB that a node keeps free. **Within five minutes
four nodes had halted for lack of space, and three halted again when restarted.** Queries stopped too, although P9 says that they, outcomes and expiry go on with a full disk.

Blocks took 6.7 GB, with a retention of 60 s. We suppose that the open charges held expiry back, so that only the end of the drain could have freed the space. That was not traced.

### A run that fits its disks

This run, on dcd55a8 with seed 137928, is an easier test and does not replace the failed ones. It lasted 310 s at the same rate, and filled no disk. The moved folder, the old disk, the split, the pauses and the empty
disk came first. An outage of 25 s followed, in which one node lost power and one was killed. All five lost power 10 s into the drain. **Both checks were clean.**

| The outside check | |
|---|---:|
| Attempts; answered 429; 503 | 179,110; 27,363; 40,948 |
| Commands acknowledged; never answered | 25,017; 2,446 |
| Reads answered | 60,598 |
| Effects accepted; at-most-once effects left unknown | 129,424; 54 |
| Calls rejected for their view | 158 |
| Median wait; p99 | 40 ms; 27 s |
| Refusals with no majority; the slowest | 15,686; 772 ms |
| Forgeries caught | 16 of 16 |

| The lab's audit | |
|---|---:|
| Orders; calls | 12,482,947; 77,998,757 |
| Orders settled a second; refused | 36,285; 31.5% |
| Median wait; p99; the longest | 26 ms; 20.1 s; 21.3 s |
| Effects in doubt; sent again | 1,994,530; 0 |
| Calls rejected for their view | 2,931 |
| A node's most disk | 4,514 MB |

## The check's own mistakes

- In a rehearsal, a mock refused effects that had no handler, and the check took the kept refusals for open effects.
- It listed the lab's open effects with its own, which delayed the third run's read-back. It now lists only its own.
- It gives up its read-back when a request has had no answer in 120 tries, and then reports every command as lost. That is why the second run has no verdict on P1, P5, P8 and most of P3.
- Its second read-back did not wait for inherited effects to leave the state in flight.

## Not checked

A long backlog drained to its end under faults; rates above 60,000; the lab's third parties; TLS, zones, wrong clocks, damaged disks, restores, upgrades and changes of membership; an operator's
decisions; a receiver that restarts; keys that a provider forgets; and a third party's deadline as such. The rules were tried on forged records, not on broken nodes.
