# A third check from outside

Status: latest.

A model that had written none of the code checked [the promises](../../../docs/guarantees.md) on commit bcd98f0e, with a program of its own, written from the manual and kept out of the repository.
**It found no broken promise, and no node halted.** The lab's audit of the same two runs was clean. The second run repeats the outage that [stopped the nodes before](second-outside-check.md#a-backlog-filled-the-disks-and-the-nodes-stopped):
4.1 million charges waited, and drained to the end. Each run was made once. One rule was [wrong, and was replaced](#the-checks-own-mistakes) after the first run.

## The promises and their rules

| Promise | The record fails if |
|---|---|
| An acknowledged command is kept (P1) | Its record is missing or altered at the end, or a key's version is not its number of stored commands |
| Reads and writes are linearizable (P2) | Versions go against the order in time, a version has two commands, a condition is judged wrongly, or a record is wrong or absent for its version |
| A minority refuses, and a bad disk has no vote (P2, P7) | A request is answered by nodes that are cut off, or that need the bad disk for a majority |
| An effect is accepted once, and eventually (P3) | It acts twice, stays open, raises an alarm, or never acts and is not a third party's unknown effect |
| An old view is rejected (P4) | A fenced service accepts a view below one that a reply, a status or an effect has shown |
| No effect is invented (P5) | A call has no stored cause, comes before it, or differs in its ID, body, path or key |
| A repeat runs once (P6) | It gets another answer, a body with one letter changed gets no 422, or a command is stored though every attempt said `"applied":"no"` |
| An outcome is true (P8) | It is not the service's own verdict, or `?wait=settled` answers 200 before the effects have acted |
| Queries go on, and no node halts (P9) | A group that is asked answers no query for 20 s, or a node exits unbidden. The time with no majority and the 20 s after it do not count. |

## The method

Clients of `outbox` and six mock services share one process, and so one clock. There are two mocks of each kind, and one of each is down in an outage, while three keys gain a backlog. They delay calls, cut replies and answer as gateways.
A third of new views cannot reach a fenced mock for 3 s, which leaves only the lease. The clients write and delete permanent records, read them while they are absent, and use the same idempotency keys under every key.

Five nodes on separate machines had 8 cores, 8 GiB of disk and syncs of 2 ms each. The lab offered 60,000 orders a second, with 60 s of retention, beside the check's 90 commands and 200 queries a second. A power loss drops unsynced writes.

| Run | Second | Fault |
|---|---|---|
| Mixed | 12 to 71 | A moved folder, a kill, a power loss and a pause |
| | 77 to 107 | Two nodes are cut off, and the other three lose power. One of those returns alone, on the old original of its moved folder. |
| | 143 to 200 | An outage, of the lab's payment service too. In it, the same again with an empty disk. |
| | 206 to 283 | In the drain: a kill, a cut in one direction, all five lose power, two are paused, two lose power |
| | 298 to 317 | Still in the drain, three disks are filled to 300 MB |
| Backlog | 38 to 110 | The outage. One node loses power and one is killed. |
| | 125 to 248 | In the drain: all five lose power, then one; a split of two and three; two are paused; a cut in one direction |

## The runs

| | Mixed | Backlog |
|---|---:|---:|
| Seed; seconds of load | 182321; 320 | 27839; 360 |
| Attempts; answered 429; 503 | 237,587; 61,159; 49,381 | 304,899; 156,431; 12,716 |
| Commands acknowledged; never answered | 24,272; 1,882 | 22,801; 7,293 |
| Queries answered; refused with 429 | 64,845; 14,186 | 92,356; 8,080 |
| Effects accepted; at-most-once effects left unknown | 54,940; 70 | 57,943; 51 |
| Calls rejected for their view; their lease | 106; 101 | 50; 54 |
| Refusals with no majority; the slowest | 19,296; 826 ms | 2,194; 914 ms |
| Forged errors caught | 29 of 29 | 29 of 29 |
| The lab's orders; calls | 10,538,542; 65,934,742 | 9,741,287; 60,735,792 |
| Its orders settled a second; requests refused | 29,669; 43.8% | 24,181; 46.6% |
| Its effects in doubt; sent again | 2,180,825; 0 | 1,200,981; 0 |
| Most charges waiting; the second at which none did | 1,391,759; 395 | 4,098,503; about 390 |
| A node's most disk | 6,176 MB | 5,676 MB |

**The faults cost much time.** In the backlog run, commands were refused for lack of disk for much of a drain of 280 s, although no disk had less than 2.3 GB free: [the reserve](../../decisions/storage/backlog-on-a-full-disk.md) grows with
the backlog. Queries got 429 only for overload. After all five nodes lost power, one group that was watched closely answered no query for 16 s. With three disks at 300 MB, the drain all but stopped until the room came back, as the manual says.

## Can the check fail?

Each rule but the one on exits catches an error that is forged into the record. The check was also run on one machine against nodes with planted mistakes.

| Mistake | Result |
|---|---|
| The fingerprint covers only 200 bytes | Caught, by 385 bodies |
| Effects in entries' tails are not read (`19c`) | Caught: over 4,000 never acted |
| A view opens after half of the lease (`17`) | **Missed, twice.** Probably too few of the check's calls fall in that half second. It is weak evidence for P4's wait. |
| `16a`, `20b`, `30a` | Missed. They are in the simulator's keys, in blocks' tombstones and in the Java client, which these clients do not use. |

## The check's own mistakes

**The first verdict on the mixed run was a failure of P9:** group 50 answered no query for 88 s. It had been sent none of the queries that the rule counts, since none of the 400 fixed keys falls in it, and fresh keys end with the load.
The rule now keeps its limit, but reports a gap in which nothing was asked as unobserved. The same record was judged again. The backlog run had already begun with the same keys, so from its 124th second until its drain had ended a separate
client read a key of group 50. Apart from the 16 s above, its longest gap was 6.4 s.

## Not checked

Disks that a backlog itself fills to the last megabytes; expiring records and HTTP/2, except by the lab's audit; rates above 60,000; the lab's third parties; TLS, zones, wrong clocks, damaged disks, restores,
upgrades and changes of membership; an operator's decisions; a receiver that restarts; keys that a provider forgets; and P9's limits on memory and connections.
