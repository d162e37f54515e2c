# An order read "refused" though a dropped history had made its call

Status: fixed.

**The checker was wrong, and the manual was silent. Both are mended.** A model that had written neither judged `bin/simulate --seed 1481`, as it ran when timers had just been added. The seed has moved since.

| History | What happened to one SMS, which a timer's command emits |
|---|---|
| 1 | The provider answered 400, and the handler committed that refusal |
| 2, restored to before that | The timer fired again, and its call was unknown. An operator repeated it, and it succeeded. |
| 3, restored to a time of history 1 after the refusal | The order reads "refused" |

That refusal is the provider's own verdict on that effect, and is the state at the time that was asked for. The success belongs to another effect of a dropped history, and `restore-findings.jsonl` lists it, like all that such a restore drops.
A restore could do more only by undoing a handler that committed before the cut.

`AcrossHistories` demanded that an outcome match what any history did. A trial change accepted a refusal if a handler had heard one before anything acted, and a restore had listed the very ID that acted.
With only that, the seed was clean on the same commit, in the same 215,371 steps. Another model had meanwhile reached [nearly the same rule](../../decisions/restore/returning-to-a-withdrawal.md) from a withdrawal.
That one stays, since it also rejects a refusal that is heard again after the action. `AcrossHistoriesTest` shows that it fails if either of its conditions is missing.
