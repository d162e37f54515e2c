# Trying `once` names and `check-upgrade` from outside

Status: latest.

A model that wrote neither tested [`once(name)`](../../decisions/effects/emitting-an-action-once.md) and [`semel check-upgrade`](../../decisions/cluster/check-before-an-upgrade.md) on real processes at fb583556, with mock providers. It ran the restores and two of the upgrades again on its own fixes, which nobody else has checked.

## What broke

| Find | Kind | State |
|---|---|---|
| [A repeat takes a dropped call's answer](../../bugs/restore/repeat-takes-a-dropped-names-answer.md) | Wrong answer | Fixed |
| [A repeat is taken while the dropped call may be running](../../bugs/restore/dropped-names-call-is-repeated-too-soon.md) | Double action, in the first `timeout` after a restore | Fixed |
| `check-upgrade` exited with 0 though an unknown call had a chosen key, which only the old release can repeat | Missed refusal | Fixed |
| It told the owner of a webhook's route with `idempotencyKey` to use `once`, which the running nodes lack | Wrong cure | Fixed |
| `effects show` offered a `repeat` that would be refused | Wrong advice | Fixed |

## What held

| Tried | Result |
|---|---|
| Ten clients raced for one name on each of 466 keys, by commands, timers, messages, followers, cancellations and purges. One or two of five nodes were killed or paused, seven times, and 2% of the providers' answers were lost. | 3,929 commands and 452 actions. No key acted twice, no refused command acted, and each outcome that was read was its own call's. |
| A restore to an earlier time, a second into that history, and a third to the end, at all three kinds of destination | No dropped name was sent without an operator, and kept names stayed taken. |
| Eight clients raced on 60 keys of a TypeScript worker, half of them asking first | One emission for each key |
| In that worker: two emissions in a run, a withdrawn call's handler, a purge, and nine odd names | As the manual says |
| A retention of 10 s and a `key-lifetime` of 20 s, with a fail-over | The name was free after 49 s. That of an unknown call stayed taken. |
| A new account while a named call was in doubt | It became unknown, and was not sent there. |
| [The repeat after a resolved success](../../bugs/effects/repeat-follows-a-resolved-success.md), with `once` | One payout. The second command got 409 before and after the resolution. |
| The manual's upgrade from b3d71c79, with nothing to find | The check exited with 0. An open call and a timer ended once. |
| The same with a jar, a webhook's route and two calls that chose keys | It named each. Once they were mended on the old release, the roll lost nothing. |
| A roll that ignored the check, with that jar deployed | The nodes started, and were not ready. Commands got 429. After a deployment all six timers ran once, and the open call was unknown. |
| `semel deploy` of that jar, and a rollback to it | Both were refused. |

## The replaced tests

The model read the cases that the removal of chosen keys took from tests that remain, and the simulator's `KeyUses`, which is now stricter. It did not read the deleted `SharedKey*Test` classes, or the record checker's deleted rules. One case had lost its new form: a whole chain with named keys after an incomplete restore. It is back in `NewHistoryTest`, and needs `stable-names`, which chosen keys did not.

## Small faults that are left

- A cluster file that the new build refuses ends `check-upgrade`, so it takes another run to see the rest.
- A worker's handler that looks for the first free name in a row needs a round trip for each taken one, and fails at the 65th with a message about records.
- A webhook's route to the outbox cannot ask first. An event that meets a taken name gets 503 at each delivery. This was read, not run.

## Not tried

Incomplete archives, full disks, a provider's real API, and an operator in the simulator's `OnceRun`.
