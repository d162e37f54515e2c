# Where a hand-over's and a return's time goes

Status: latest.

Each run is a single one of the headline set-up on 16 cores, with a clean audit.

## A hand-over

At 24,000 orders a second in 20 groups, each step was logged. The host was busy when the disk became slow, and the successors' loops had a processor for about a third of their work.

| Step, ms | Three hand-overs on a calm host | Four from the slow disk |
|---|---|---|
| The last entries commit, and the successor enters the view | 10 to 13 | 15 to 76 |
| The view's first entry commits | 12 to 21 | 25 to 57 |
| The rest of the log is applied | 1 to 3 | 0 to 6 |
| The loop builds the engine and admits the open effects | 7 to 18 | 38 to 81 |
| Receivers are fenced | 16 to 29 | 40 to 199 |
| The queue is answered | 12 to 34 | 41 to 280; one emptied only after 1.3 s |
| Longest wait | 117 | 647 |

No step waits for the slow disk, apart from [one case](../../bugs/replication/hand-over-awaits-the-slow-disk.md). Each takes a few turns of a loop, so all grow together when processors are short.
Fencing while the engine is built would save about a sixth. That was not built.

## A return

`d537c35a` ran 33,000 orders a second on a quiet host. A slow disk cost 200 ms, its recovery 233, a kill 313 and the return 371.

| Seconds after the start | The node | Longest wait, ms |
|---|---|---|
| 0 to 8 | Touches its heap and boots | 291 |
| 8 to 14 | Catches up | 338 |
| 14 to 22 | Rehearses | 371 |
| From 23 | Leads its first group | 350 |

It leads nothing in the first three, so those waits are other nodes', with which it shares cores and a disk. The target of 250 ms is still missed.
