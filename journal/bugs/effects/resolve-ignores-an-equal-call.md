# An effect could be given up while an equal keyed call ran

Status: fixed.

**Found by** a model that tested from outside, by reading.

**How it showed.** Two equal calls shared a chosen key that the provider honours. While the first was running, an operator found nothing at the service, and gave the second up with `--expect in-doubt`. Its handler heard of a refusal, and the first then succeeded.

**Cause.** The wait for a running call looked only at the effect's own calls. The [turns for ignored keys](repeat-overtakes-an-equal-call.md) did not extend, because here every effect that was tried holds the key, so the first holder could still be given up while a later one ran.

**Fix.** Giving an effect up takes no turn. It asks every holder of the key, at every host, what it is doing, and waits for one whose call may be running. An unknown effect also waits for one that is still to call. That one does not wait in return, so no order is needed. The rule is the same whether or not the provider honours the key. A [ninth holder](resolve-ignores-a-ninth-equal-call.md) has no name in the key's row, and is not asked.

Two answers say more than they did, in forms that earlier releases read as before:

| Answer | Was | Is |
|---|---|---|
| `HolderFound` | 0 for closed, 1 for open | 1 for calling, and 2 to 4 for the other open states |
| `Claimed.first`, to a holder's `READ` | The first other holder, which nobody used | The next holder |

**Cost.** An effect with a chosen key is not given up while the key's group or a holder's is down. During an upgrade, a group that an earlier release leads can have the same result for equal calls. `resolve --succeeded` waits for no equal call, since none can make it false.

**Wrong guesses.** That both answers needed a new form. And that a list of holders could be appended to one: parcels follow each other in a frame with no lengths.

**Tests.** `SharedKeyTest.anEffectIsNotGivenUpWhileAnEqualCallRuns`, `norWhileTheCallOfALaterHolderRuns` and `equalCallsThatRestAreGivenUpInAnyOrder`.
