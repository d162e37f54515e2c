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

So the longest of them began before its hand-over, and TLS is not their only cause.

Two more such runs used a build that logged each primary's requests, turns and contact every second. In one sample the host withheld 40% of those cores.

- With requests waiting, a loop made 3 turns a second at the median in one run and 5 in the other, and one or none in a tenth of the seconds.
- In the simulator, a hand-over, a kill and a freeze each cost about ten turns: 1 s with turns of 100 ms, 3 s with 300 and 4 to 5 s with 500. No length of turn made a view change go round.
- The longest silence with a majority well, 20 s, was a chain. Its primary was frozen, and handed over when it woke. The successor took 8 s to open the view, and was cut off meanwhile. The next took 6 s.
- In the other run, fifteen groups were silent for 17 to 30 s just after a planned hand-over. That node had stopped while two others were still booting, which took them 20 s, so for 15 s there was no majority.
- In those silences, a primary with an open view and waiting requests ran none for 4 s at most, and mostly for 1.

So these silences are changes of primary at the speed of starved loops. Nothing ties them to the stalls at the peak, or to two runs there on a calm host that had 2 and 15 hand-overs and refused 7.7% and 5.6%.

A later [wait of 3.3 s](../../measurements/speed/the-price-of-level-9.md) came with refusals, and was not the forwarder's. Three runs near the limit of four cores did not repeat it. Keep such a run's logs with `--data`.

**Why it stays open.** Since then, 15 machines have taken 145 million orders in 30 minutes with no refusal. Their longest wait, 2.3 s, came at a hand-over. But the stalls were rare, so their absence closes nothing.
The [miscompiled branch](compiler-takes-the-wrong-branch.md) could have struck any of those builds, and nothing ties it to them.

**Test.** `SharedTroubleScriptsTest.aGroupOnStarvedNodesIsSilentForUnderThreeSecondsAtAFailOver` is expected to fail, and `aFailOverTakesNoMoreTurnsWhenTheyAreLong` bounds the turns. They show only the traced silences, since a test must set up a cause. `StallLogTest` shows what the next stall will leave in the log.
