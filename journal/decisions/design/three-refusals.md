# Three refusals in place of three guesses

Status: in force.

Each of these was [a known wrong result](../../bugs/effects/what-level-5-leaves-open.md), and each came from a guess that is nearly always right.

## A repeat does not clear its follow-ons

After an inexact restore, repeating a fenced effect let its follow-ons go. The guess was that a receiver which lacks an effect proves that no history ran its handler. An operator of the lost history
can have given it up, which runs the handler with no call. In the test the actions were then a1, a3, a2, a3.

| Option | Verdict |
|---|---|
| Ask the receiver whether the ID is closed | It fails for a follow-on, which had another ID there, and for a history that died before its next report |
| **Hold the follow-ons, unless the operator adds `--and-follow-ons`** | Third parties had this rule already, so one special case goes |

## A key that belongs to another call is never sent

`repeat` overrode the claim, for providers that keep two calls with one key apart. The others replay the first call's answer: in the test a refund "succeeded" with the charge's.

| Option | Verdict |
|---|---|
| Repeat it under a drawn key | The manual says that `repeat` sends the same key. If the two calls are one action with another time in its body, that charges twice. |
| Send it, and believe no answer | If the owner's call is still waiting, the owner gets this call's answer |
| **Refuse, and name the cure** | The stored flag and a rule for duplicates go. Two accounts at one host lose their way round a false alarm, and must choose different keys. |

## A receiver must show that it reads counts

A reserving receiver on an older library acts at the first call, before its [count is logged](../receivers/counted-reservations.md). Its fences look just like a sound receiver's.

| Option | Closes | Stops |
|---|---|---|
| Every fence must announce the second call | All of it | Every existing receiver, though few reserve |
| Only a fence with a count must | All but the time before the first count | Every existing receiver that reserves, the sound ones too |
| Watch for a count that rises with no `reserved` | Less: each view first makes real calls for a third of a second | Only the unsound |
| **A dry run, once a count has shown** | All but the time before the first count | Only the unsound |

Only the last was built. The protocol already says that a count which is too high gets `restored` before the lease is looked at. So a call with such a count and a lease on no clock is taken by nobody, and the two libraries
refuse it in different words. A receiver that never reserves gets no dry run, and its calls cost one comparison of strings more. A reserving one pays one back-off, of about 50 ms, at each change of view or clock.

What is left is the time before a source's first count, and receivers that count nothing. [The manual](../../../docs/guarantees.md#assumptions) shows the two runs that no sender can tell apart.

With real processes, a service on the library of 2521bc68 took its first effect and no second, and `semel status` named it. Its effects went on when it was restarted on that of f4311948.

**Tests.** The planted mistake 26g, which seed 1 catches; `NewHistoryTest.repeatingAnEffectThatTheLostHistoryGaveUpDoesNotRepeatItsFollowOn`, `ChosenKeyTest.aCallWhoseKeyIsAnothersCanBeResolvedAndNotRepeated`,
`RestoredReceiverTest.aReceiverThatActsOnUncountedReservationsGetsNoMoreUntilItIsUpgraded`.
