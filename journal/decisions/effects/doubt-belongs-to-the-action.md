# Doubt belongs to the action

Status: replaced by [An action belongs to one key, and is emitted once](emitting-an-action-once.md).

**Problem.** Effects with one chosen key are one action, but each judged it by its own attempts. One was [retried past the key's life](../../bugs/effects/shared-key-is-retried-past-its-lifetime.md), and one [withdrawn though paid](../../bugs/effects/shared-key-is-withdrawn-though-paid.md).

The key's row now has the first time, the account, and the *holders*: the effects that may have acted. It is asked before each call, doubtful verdict, withdrawal and operator's look. An effect's own doubt comes only from its own attempts. It is judged [as of its emission](keys-as-of-emission.md).

| Before a withdrawal | Result |
|---|---|
| Claim the key | The second of two cancelled effects finds the first's claim, and is sent. Tried below level 8, and [undone](../../bugs/effects/upgrade-sends-a-cancelled-call.md). |
| Read the row | The same, if both had met a refused connection. |
| **Give the key back** | Chosen. If no holder is left, the effect is withdrawn and the key is free, even for another call. |

- A release waits until the cancellation has committed, because it may be delivered again after a later claim.
- A sole holder's time is that of its mark, which is renewed while no attempt has acted. So a long outage does not age a key that was never sent. `repeat` starts the time again.
- The account is stored apart, as 31 bits salted with the address. Within the call's hash it would have made every stored claim another call's.
- A row names eight holders at most, and is pinned beyond that.

**A holder is no proof.** The first form sent a cancelled effect whenever it found a holder, on the guess that such a call only fetches an answer. But a holder may have been [refused](../../bugs/effects/cancelled-call-acts-after-its-twin-was-refused.md), have [reached nobody](../../bugs/effects/two-overdue-calls-with-one-key-act.md), or have [clashed](../../bugs/effects/two-clashes-with-one-key-read-as-success.md).

| A cancelled effect that finds a holder | Result |
|---|---|
| Is sent, and refused holders release the key | Still makes a first call after an outage. |
| Becomes unknown | Safe, but a cancelled double click needs an operator. |
| **Waits for the holder's report** | Chosen. Holders report their verdicts to the row. Only a reported answer lets another effect build on it, with a call or by trusting a `duplicate`. |

No outcome waits for its report, which would add a commit to every chain. So a report can be lost with its primary. The other effect then becomes unknown. A cancelled one [asks whether the holder is still open](../../bugs/effects/cancelled-call-waits-for-a-lost-report.md), and pins the row if it is not. A refusal does not free the key for a different call, since the provider may replay it.

**Upgrades.** The row's new fields follow the old ones, which is all that a level 7 node reads. The new claim has its own tag on the wire, and is sent unless a heard node [of the key's group](../../bugs/effects/upgraded-group-pays-twice.md) is below level 8. Nodes that share no group do not hear each other, so the nodes of a group that leaves a claim unanswered are asked for heartbeats. If those show level 7, the claim goes again in the old form. With ten nodes and two groups, one of them upgraded, that delayed a call by 2.1 s.

At first every unanswered claim was tried in the old form. That form claims the key whatever was asked, and has no age, so plain outages gave [a false success](../../bugs/effects/outage-turns-a-clash-into-success.md) and [a double charge](../../bugs/effects/outage-lets-a-waiting-twin-pay-again.md). Now a node sends it only while it hears one that would send it too. The key's group keeps its guards against that form, since earlier releases still fall back to it. `OpenClaimsTest` and `SharedKeyUpgradeTest.anOutageOfTheKeysGroupSendsNoClaimOfTheOldForm` test the rule.

**Cost.** Generated keys pay nothing. A verdict under a chosen key costs a commit at the key's group, in the background. A chosen key's withdrawal costs a commit there too. A retry after an attempt that did nothing rewrites the row.
