# Stalls under peak load whose cause is not known

Status: open.

**Found by.** Models, measuring on several machines.

**How it showed.** A hot group was silent for 9 s. One run had 69 false view changes, and another 199,057 calls that met expired leases. One CI run
had a view change that nothing explains. The logs of the last were not kept.
At 120,000 orders a second, with three times the heap, a whole cluster once stood still for 10 s.

**Cause.** Not known. Reading the code gives three ways to such a stall.

- A node that is silent for 300 ms, or longer when it is starved, is taken for down. The false view changes came while one machine's use of its processors dipped, and hosts have since been seen to withhold 40% of a machine's time.
- A lease used to double up to 32 s while a receiver answered slowly, and a new primary that could not fence it served nothing for as long. The wait of 8.9 s for a lease of 8 s would fit the first stall. A lease now lasts at most 2.5 s.
- When checkpoints fall 576 MiB behind, a node refuses every command until a round ends. That limit does not grow with the heap, 120,000 orders a second fill it in under 7 s, and every node gets there together. It would fit the stop of 10 s.

Nothing shows that any of them was the cause.

**Tried.** Nodes now [log why they stood still](../../../docs/monitoring.md#when-a-node-falls-silent). Five cold nodes and the lab were then run on two shared cores. Waits reached 20 s, primaries resigned, and others were taken for down. The audit was clean.
The logs showed processes that stood still for up to 440 ms, with no pause of the collector and at most 70 ms of processor time. Five loops were stuck for over 1.6 s, and the tops of their stacks were mostly in the JVM's loading and linking.
So want of processor time is enough to silence groups. In five runs on 16 cores, no safepoint took 100 ms. The original stalls were not repeated, since that takes the peak load and several machines.

Three later runs on 16 cores logged every safepoint through a silence and a return. The longest took 49 and 73 ms, and 141 ms while the host withheld a tenth of the cores, mostly in reaching it. No node logged a stall, and none of the three stalls came back.

A model then followed a report of groups that were silent for 15 to 23 s after planned hand-overs. It ran up to seven nodes with 16 groups, no optimising compiler, and faults, on four cores that were 1% idle. Each run lasted 120 s.

| Run | Times that a group showed no view to its clients for over 3 s | The longest | In that time |
|---|---|---|---|
| With TLS | 111 | 36 s | The group had a primary that ran outcome handlers for 13 s before the hand-over, and one again 10 s after it. Most requests got no answer, and even a 429 took up to 10 s. |
| Without | 45 | 16 s | Refusals mostly came within 2.4 s, and 286 of them were 429, "more requests than its node can serve". |

So the longest of them began before its hand-over, and TLS is not their only cause. Why a starved primary can refuse so much and answer nothing was not traced. Nothing ties these to the stalls at the peak.

**Why it stays open.** Since then, 15 machines have taken 145 million orders in 30 minutes with no refusal. Their longest wait, 2.3 s, came at a hand-over. But the stalls were rare, so their absence closes nothing.
The [miscompiled branch](compiler-takes-the-wrong-branch.md) could have struck any of those builds, and nothing ties it to them.

**Test.** None, and no deterministic one can exist yet. A test must set up a cause, and none is known. The simulator has no collector, compiler or host that withholds processors, and a test that
froze a node by itself would only show that a frozen node is silent. `StallLogTest` shows what the next stall will leave in the log.
