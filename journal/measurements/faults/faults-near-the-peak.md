# Where a fault's time goes on a nearly full machine

Status: latest.

**The targets of 600 and 250 ms are still missed there.**

## The timeline

`8ebad482` ran the headline at 37,000 orders a second on 16 cores, with two loops a node. That fills 78% of them. Each thread's time and its waits for a processor were sampled every 200 ms, and each loop logged its rounds. It is one run, with a clean audit and no refusal.

| Fault | Longest wait, ms | Where it went |
|---|---|---|
| First, a silence | 659 | 293 to detect it, about 50 for the view, and about 300 in rounds of 50 to 80 ms at the successors |
| Its return | 379 | The survivors' loops waited for a processor a third of the time, and their rounds took up to 85 ms |
| Later, a kill | 342 | |
| Its return | 406 | As before |

At 28,000 a second, or 62%, the first two took 451 and 274 ms.

A returning node opened its store on nine cores for 0.4 s. Then its compilers took 2.3 cores, and its checkpoints and rehearsal as many. On separate machines that harms nobody.

Three suspects were cleared. A survivor lost only 8 optimised methods, though the load's client lost dozens, in Netty's full buffers. No safepoint of a warm node took 9 ms. The cold node's first groups waited under 200 ms.

## Changes

- [Admission on credit](../../decisions/load/admission-on-credit.md).
- A node rehearses only once it has caught up, and opens its store at low priority. Neither was measured by itself.
- A node may use three quarters of its cores for loops, up to eight. On five 8-core machines, three full loops had refused for 55 s beside idle cores. With this and the new admission those machines refused nothing through the same faults,
  and the median with a node down fell from 55 to 80 ms to 30 to 40. Their longest waits were still 0.4 to 4 s, on slower hosts.

`rolling-restart` then met every claim, with waits of up to 125 ms. A node is ready later, after 23 to 27 s of the 30 allowed.

At half size, four runs with these changes had first silences of 680, 700, 967 and 2,245 ms, and returns of 1,032, 428, 473 and 852. **All are worse than the run above.** They had 35,000 orders a second, the default loops and other changes,
and no control in turn. In the slowest, the loops waited for processors nearly half the time before the fault.

## At the full peak

Three runs each, in turn on 32 cores, at 80,000 orders a second with `--fault silence,pause`. The control is the same commit without these changes. Every audit was clean.

| | Control | With them |
|---|---|---|
| First fault, a silence, ms | 864; 950; 786 | 1,008; 958; 770 |
| Its return | 4,817; 770; 1,049 | 631; 766; 6,586 |
| A later pause | 5,865; 1,655; 819 | 3,457; 1,237; 10,879 |
| That node carries on | 10,879; 590; 803 | 5,407; 2,146; 9,830 |
| Refused | 5.7%; 0; 0 | 0; 0; 1.8% |
| Median wait in a second with one node down, once settled | 26 to 41 | 19 to 21 |
| Loops, µs an order | 183; 177; 174 | 194; 193; 195 |
| Collector | 14; 12; 12 | 18; 14; 24 |

**Only the time with a node down is better.** One run of each collapsed. Where neither did, the paused node's return was worse with the changes. The pause came while the first node was still cold, so three nodes led nearly everything.

We blame the further loops for the cost, since [they have lost before](../../decisions/load/admission-by-rounds.md#the-peak-with-one-node-down). A fifth loop now needs 85% of four processors, not 75%. That was not run at the peak.

## Tried, and open

| | |
|---|---|
| Compilers at nice 5 | 700 and 428 ms against 967 and 473, in one run each at 35,000 a second. The host took a core from the second pair, so this shows nothing. Not kept. |
| Giving a resting node groups from a full one | Undone unmeasured: a distant node would be handed groups again and again |
| A slow disk | Commits do not wait for it: waits stayed under 90 ms until its groups moved. The take-overs then cost 334 ms. |
| A take-over's outcomes | They fill 70 to 80% of the successor's loop for half a second, where they usually take 20%. That was not traced, and is the next thing to look at. |
| A loop's first use | It connects to peers and services only then, which may be in a take-over. Not measured. |

One of the two runs with the compilers' priority failed its audit, with 2 of 2.2 million orders unsettled. We had cut the audit's patience from 60 s to 8, less than a timeout and a back-off can take, and five calls arrived in its last second. With the same seed and the usual patience, the last two orders settled 19 and 22 s after the load, and the audit was clean.
