# A workflow captured twice after an incomplete restore

Status: fixed.

**Found by** the record checker, once its marketplace was judged through restores that lose commands.

    testing/checker/run.py --seed 1 --seconds 120 --market 15 --size 1 --faults restore --restores lossy --groups 4 --tls 0

An outside check by a model showed it in c083cef6f, and a saga's last handler acting twice in the same way.

In five restores with `stable-names`, 5 of 1,734 orders were captured twice, and 4 of them paid their seller twice. The tutorial's `Market` meets every condition that the manual gave for that setting.

A signal's handler runs in whichever comes second: the wait, or the value. In the lost history the courier's webhook came after the booking's answer, so the capture drew its key from the webhook's chain. In the restored one the webhook came again before the release, while the booking was held. The capture then drew its key from the chain of `place`, and `stable-names` let it go. Two commands that call a workflow's `retry` or `start` can swap in the same way.

| Option | Verdict |
|---|---|
| A `once` name for each stage's call, from the origin of `start` | A retry of `start` in another period has another origin, and a name is trusted to recur. That would double calls which are held today. |
| A name of constants | A purged key could not run the workflow again for a week, and messages have no names. |
| Each stage as an effect that has waited | After any full restart, every order that awaits its webhook would count as in doubt. |
| Hold the calls that have a library's handler | It misses a bare signal's handler, `onEntered`, and their follow-ons. |
| Count the chain as forked from a run that has a twin, and uses a signal's or a workflow's record | The first fix. It covers follow-ons, messages, timers and workers, and runs only after a restore. |

Without `stable-names` such calls are held anyway, and keep the keys that they had, which may still save an operator who repeats one wrongly. So the rule applies only with that setting. Its price is that the setting frees no workflow's generated key. A handler that does the same by hand needs a `once` name, as the manual now says.

That fix changed the keys of the calls that it held, and missed disks that are put back. [A tag that changes no key](../../decisions/restore/keys-that-timing-chose.md) has replaced it, before any release.

## A saga and a schedule did the same

A second reader, a model, asked which other libraries let timing choose the run in which a handler is called. Two do, and neither needs its commands to come in another order.

| Library | Lost history | Restored history | Result |
|---|---|---|---|
| `Saga` | A step is refused, and then a command undoes the saga, so `onUndone` runs in that command | The step is held until the release, so `onUndone` runs in its outcome | Its call was sent under two keys |
| `Schedule` | `start`, and two runs | The retry of `start` comes later, so its first two runs are for later times | Those got the keys of the earlier two: 12 times, 10 keys. A provider would replay, and never act. |

The rule now covers their records too. Its price is that, with `stable-names`, a saga's later steps and the scheduled runs that a lost history may have made need an operator, as they do without it.
Forking only at `start` would cost less, but by reading, `RUN_ONCE` shifts a series in the same way whenever it skips a time.
A sequence needs no rule, since its handler always runs in a stored effect's forked chain.

The schedule's test first passed on the old code. Its keys lasted 100 s, so the calls became unknown for their age.

## Two events of a sequence had one key

The same run had one order whose undo was refused in the lost history, and not needed in the restored one. The same handler then queued `/events/cancelled` in place of `/events/needs-staff`, under the same origin. The operator rightly found it unsent and repeated it, and the provider replayed the other event's answer.

A waiting call's own name now covers its method and path, as a generated key does. The first fix left the method out. It also added the hash as the call was emitted, which gave the calls that c083cef6f had queued other keys. The hash is now added to the origin as the call is stored. Two bodies for one path still share a key, which is the manual's limit for a handler that decides differently. A name that differs in every doubted history would end that, but would double each call that an operator repeats wrongly.

**Tests.** `SwappedRunsTest` and `flows.test.ts`, and the checker's rules K11 and K12.
