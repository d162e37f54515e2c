# A receiver of build e92b62ad took dry runs

Status: fixed.

**Fixed.** A model found it by [checking level 6 from outside](../../measurements/checks/checking-level-6.md). No release had it.

## What went wrong

A [dry run](../../decisions/design/three-refusals.md#a-receiver-must-show-that-it-reads-counts) is an effect's real call, with a lease on a clock that no receiver has. We thought that nobody could take it.
But the rule that such a lease counts for nothing came only with build 2521bc68. A receiver that follows the protocol of e92b62ad counts its reservations, and takes any call while it remembers a running lease.

The check's own receiver is of that kind. It refused the first dry run, since no lease ran yet. The sender then repeated that call once a second, outside the log, and the receiver took a repeat.
The effect had acted, while `semel effects` said that it had not. In two runs an operator gave up 14 such effects on that word, and a cancellation would have withdrawn them.
If the receiver took the first dry run, it was never found out, and got all effects as dry runs.

## The fix

| Option | Why not |
|---|---|
| Repeat only once the lease has ended | Another destination at the same receiver shares the group's lease |
| Repeat an effect that was accepted before | A new view may know none, and a restored receiver may lack it |
| Let real effects make the repeats, so that every answer is logged | That receiver would take an effect a second, which the check is there to stop |
| **Repeat under another cluster's name** | Chosen. No lease is ever given for that name, so every receiver with leases refuses the call. |

A first dry run that is taken has its answer logged as before, and now also marks the receiver as outdated. So such a receiver still takes the calls that each view makes before its first answer.
[The manual's assumption](../../../docs/guarantees.md#assumptions) says so.

**Test.** `RestoredReceiverTest.aReceiverThatTakesDryRunsNeverActsUnheard`, which failed in both of its cases before.
