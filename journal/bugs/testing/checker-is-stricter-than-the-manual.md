# Six of the record checker's rules were stricter than the manual

Status: fixed.

**Found by** a model that tested from outside. It added workers, upgrades and more shared keys to the checker, got `WRONG` in eight records, and eased rules. Another model judged each from the manual and the printed evidence, since the records were gone.

| Rule, and what it met | The manual | The easing | The rule now |
|---|---|---|---|
| RV10: a second `--rollback` kept the jars | `deploying.md`: "Running it again keeps those jars" | Expects that | The same |
| P8/P12: a withdrawal after an equal call that was declined, or that had succeeded 97 s earlier with a `key-lifetime` of 40 s | `idempotency-keys.md`: a call whose forerunners were refused is a new action, as is one emitted after the claim's end | A second's slack, and a claim that ends two lifetimes after the first act | No more slack. Each success binds until two lifetimes after the last attempt that its claim covered, less the time that a call may take to arrive. |
| ED9: two equal calls were both declined | The same sentence | None | Only successes count. A second needs an emission after the claim's end and before it, or an operator's `repeat`. |
| OP1: `ACTED` was `no` 0.4 s after an equal call's success | `stuck-effects.md`. The effect was `outcome-pending` and had the lower sequence, so it can have ended before the other was sent. | 3 s of slack | No slack. It judges effects that have no answer yet, while the claim lasts. |
| P10: a worker's timer was due 6 to 375 ms after `now` plus `after` | `workers.md` did not say from when `after` counts. It is when the answer is taken, which is never early. | Up to 5 s later | No earlier than from `now`, and no later than from the key's next run, or from the first answer that showed its run. Timers of jars and those with `at` stay exact. Those bounds also judge the order of a worker's timers. |
| E26: a call was unknown, with no fault, because a different call had its key | `idempotency-keys.md` says so | None | Excuses only a shared key that the recorded runs show to be taken or too old. At first it trusted Semel's reason. |

The declared rate was only a note. It is now a rule, except in a stretch in which a fault ends, since `outages.md` lets calls that waited for a commit leave together.

**An upgrade from level 7 still fails, and is not excused.** Run again from e93facdb, it showed six withdrawals after an equal call's success. All came while that build still ran, and the five whose primary the record shows were its own. It is that build's bug: it did not ask the key's group.
It also showed 22 cancelled calls that became unknown, each with a key that was first tried before the last node had come back upgraded. `idempotency-keys.md` says so of a key that "was tried below feature level 8".

**Tests.** The planted errors `P8/P12 a call`, `ED9`, `OP1 an open`, `P10 a timer has fired`, `E26`, `ED29`, `MZ3` and `OP10`.

**Checked by** a model that had not written it. The present rules for P10 and E26 are stricter than those of 79ad4966, and take their excuses from the record.
