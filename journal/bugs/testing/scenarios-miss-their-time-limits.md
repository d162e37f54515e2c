# Some chaos scenarios miss their own time limits at full size

Status: open.

**Found by** the lab's own claims, on 32 cores, and again by a model on 8 and on 22.

**How it showed.** On 22 quiet cores, `starved-node` took 8 s against 3, `zone-loss` 4.1 s against 1, and `in-doubt` 7.2 s against 3. `rolling-restart` had waits of 483 ms against 150.
On eight cores all four were far worse, and `rolling-restart` had refusals. Every audit was clean. [The scenarios' page](../../../testing/chaos.md#claims-that-fail) has the figures and the method.
On 32 cores, `overload` admitted commands that took 462 ms at p99 against 50, and `long-outage` had a p99 of 55 ms against 50. Neither was traced.

**Cause.** There are several.

- `starved-node`, fixed: the control loop's lag was the wrong signal, and [the loops' wait for a processor](../../decisions/cluster/one-probe.md) has replaced it.
- `overload`: [its first seconds](../../decisions/load/admission-on-credit.md) are still slow.
- `zone-loss`: only the first zone's loss missed, 20 s into the run, when nine cold JVMs already had waits of up to 1 s with no fault. Compilers took 46% of the nodes' processor time.
- `rolling-restart`: a returning node's code was cold. With [the warm-up](../../decisions/load/warming-up.md#a-rolling-restart), one return of five still missed, for another cause. [A later run](../../measurements/faults/faults-near-the-peak.md) met every claim.
- `in-doubt`: the successor makes no call for seconds because `SendGate.recovering` holds new calls while inherited outcomes wait. A build that logged the queues, on eight cores, showed them closing
  at 9,000 a second, with room in memory and in the log. So it is the loop's speed, and no stall. Build 02020fa took 3.7 s on 32 cores; the likely difference is that [handlers now run on a spare thread](../applications/stuck-handler-halts-nodes.md).
  In the third take-over the loop stayed full, so by the code the backlog got only `Drain.LEAST_SHARE`, and it had not drained after 120 s. The report agrees: unsettled orders fell
  steadily from 105,000 to 88,000 in that time, and to none within 55 s once the load had stopped. The lost fence request played no part after the first seconds.
  [Logged answers](../../decisions/effects/logged-answers.md) have since ended both causes. Only the follow-ons, and the calls that were never made, can still be late.
  The claim about those calls read a count that also took in new calls, for as long as any inherited handler had yet to run. It now reads the inherited effects that have no answer, and the handlers count toward the 10 s of the follow-ons. That made nothing quicker.

[Take-overs and returns](../../decisions/replication/a-quicker-take-over.md) have since become cheaper, and one run of `in-doubt` on 32 cores met every claim: the accepted effects closed in 1.9 s, the unsent ones had their answers in 3.3, and the follow-ons had left in 7.7.
The first figure was 1.6 s before, and new orders waited up to 4.9 s meanwhile. The longer turns for requests are the suspect for the first; that was not tested. `starved-node`, `zone-loss`, `long-outage`, `away` and `grow` have not been run again at full size.

**No hang in `grow`.** A short run once gave no verdict within 170 s. On four cores one passed in 366 s. Each of its four sets of moves took 65 to 85 s, since a group waits for up to 12 s before its first move and 20 s between two.

**Test.** `bin/larkfield chaos --scenario NAME` at full size shows them, and exits with a failure when a claim is missed. `SharedTroubleScriptsTest.noWaitIsOverASecondWhenColdNodesTakeOver` is expected to fail. It shows the miss of `zone-loss` in simulated time, with turns of 150 ms in place of cold code: a fail-over takes [about ten turns](../load/unexplained-stalls.md). The other misses have no such test.
