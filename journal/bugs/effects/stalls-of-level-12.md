# Stalls that the rules of level 12 leave

Status: open.

**Found by** the models that wrote and tried those rules. None loses data or acts twice. A model that had written none of them then sorted the list, and tried to hold each in a test.

## Open, with no test

| Stall | How it is known | Why no test holds it |
|---|---|---|
| On a disk that queries saturate, [a command's cold read waits for seconds](../../decisions/storage/cold-reads.md) | Shown | The likely cause is the kernel's own reading, which the simulator lacks |
| After restores of which some were abandoned before their first entry, a fenced call is held as unknown though it could be proved | One seed of an earlier build | The seed was not recorded |
| On a short disk, a call that cannot be repeated becomes unknown if its answer finds neither memory nor the reserve. It must have begun before the disk was short, or be the only such call in flight at a keyed destination. | By reading | Not tried |
| A boot with the largest log takes 75 to 80% of the heap. With full key maps it is not shown to fit. | Shown with empty stores | No boot has failed |

## Open, with a page and a test

[A broken join's limits](../applications/broken-join-shares-one-runs-limits.md), [a hung enum](../applications/hung-enum-stalls-a-loop.md), [events that no route takes](../applications/unrouted-events-fill-the-port.md), [a removed application's outcomes](../applications/removed-applications-outcomes-stay.md), and [a dropped handler beside refused jars](../applications/refused-jars-hide-a-dropped-handler.md).

## Limits, and no bugs

Each is what a rule means to do, so a test that expected otherwise would ask for a guess.

| Wait | The rule |
|---|---|
| A provider that closes a new connection sooner than a round trip to a majority gets no calls. One request on each HTTP/2 connection gives one call for each round trip and loop. | [A round follows each new connection](../../decisions/effects/fresh-clocks.md) |
| A full restart during the upgrade leaves a refusal unknown | Level 11 cannot store [a held refusal](../../decisions/effects/held-refusals.md) |
| After a restore to an earlier time, a keyed call whose `once` name was dropped cannot be repeated, even if the dropped call never left | It could get the dropped call's answer |
| With a preset, these need an operator or a rule: a payment that awaits authentication, a pending refund, a declined invoice, a change of a subscription with an unpaid invoice, and a Stripe refund's error with no code | [A reply is final only if it is listed](../../decisions/effects/final-only-if-listed.md) |
| `resolve --refused` with no `--body` leaves the outcome pending if its handler parses the body | Semel invents no body, and a provider may refuse with none too |
| With under 32 MiB free, a new view cannot log its comparison with the archive, so its calls wait | No outcome could be logged either |
| Beside a fork, a receiver's alarm can advise `--incomplete` where a plain restore is right | The alarm knows only that a view was lost, and errs on the safe side |
| After a restore that loses commands, `repeat --and-follow-ons` frees one waiting effect of a sequence at a time. After a restart of every member, an at-most-once undo that was stored before it needs `release`, even much later, and so does a keyed one after `key-lifetime`. | A lost history may have sent any effect that was waiting |
| Purging a key with an open join leaves a note for an operator, even if every call was withdrawn | The purge has erased the records that would tell |
| A join's early success is unheard while another call hangs, so a cancellation cannot undo it until that call ends | Each outcome reaches one handler |
| A command behind its key's purge waits 2 to 4 s or more, and can get 503 | It must not see the old records |

## Closed

| Fault | Now | Test |
|---|---|---|
| A hand-over during a refused call's second attempt left that refusal unknown. A refusal that was queued for its second call behind a pause took its outcome only at its turn. | The hand-over waits for that attempt and starts none, and the release gives the outcome. | Three cases of `HeldRefusalsTest` |
| On a short disk, one at-most-once call could start on the reserve while waiting answers filled the memory. **It was not only one:** each that ended let the next start, and the test saw 46 against its bound of 17. | The reserve never counts for such a destination. | `AnswerMemoryTest.norForALoneCallThatCannotBeRepeated` |
| While memory was full, each early success of a join was held and then promoted, after a visit to every slot. The test saw that for 79 and 80 of 80. | None is held then. Visiting less often was rejected, since held answers would stop calls meanwhile. | `JoinsTest.noSuccessIsHeldWhileMemoryIsFull` |
| A call that had waited in vain for a round said that its deadline had passed | It says that its sender was not confirmed. During the wait, of at most 2 s, it shows no reason. | `HeldRequestTest` |
| After a fork was detached, `semel status` advised `attach` alone | It names the new archive too. | None: only the wording changed |
| A primary with a full disk could hand over to a node whose disk was full too | Not reproduced, with each of four other nodes filled at the same moment. A disk that fills just after the choice costs one more hand-over. | `FullDiskScriptsTest.aPrimaryWithAFullDiskHandsOverToANodeThatHasRoom` |

[A list that kept an expired key](../applications/list-keeps-an-expired-state.md) was the one wrong answer among them.
