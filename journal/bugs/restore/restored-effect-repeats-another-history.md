# A restored effect repeats an action of another history

Status: open.

**Found by** `bin/simulate --seed 880905790729`, on 29e867e4. It is the only double action in 14,000 seeds.

| Second | What the fenced courier saw |
|---|---|
| 11.0 | An operator repeats the unknown effect `374373010349-1-6-1` of a restored history, and it acts. |
| 20.9 | A later history sends `00000005e3e1-1-2-1`, the first history's effect for the same action. It acts again. |

**The cause is not traced.** Our guess is that the later restore did not see the repeat, as when [its ledger ends at a gap](../testing/unlisted-action-after-a-gap.md), and trusted the receiver to know the effect by its ID.
If so, a restore that cannot read all of a discarded history must hold its open effects too. Seed 880905789593, in which an order reads as unpaid, may be of the same kind.

**Test.** Only that seed.
