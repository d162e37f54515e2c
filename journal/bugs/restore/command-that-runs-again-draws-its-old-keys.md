# A command that runs again draws its old keys

Status: fixed.

Fixed.

**Found by** a model that did not write the code, by reading it and then on a real node.

**How it showed.** With a retention and a `key-lifetime` of 2 s, a destination was paused, and one command was sent twice, 14 s apart. It ran twice, as it may.
Both effects had one key, so both succeeded and the provider charged once. No fault was needed.

**Cause.** Only the first run's idempotency record made the second run's keys new, and it stays for twice `key-lifetime` from the *command*. A provider counts from the *call*, which a pause, an outage,
a long chain or a `repeat` can delay without bound. And `key-lifetime` is only the least that a provider promises: PayPal's preset has 6 hours, and its Payments API keeps a key for 45 days.
So with default settings, the same refund a month later would have succeeded and moved nothing. Random keys never had this fault.

| Option | |
|---|---|
| Keep the record until its chain has closed, and a lifetime more | An effect does not know its record, and a provider with a longer memory still replays |
| Give an effect another key if it is first sent late | The same provider still replays, and a `repeat` must keep its key |
| Keep a trace of every command for ever | Exact, and the disk grows without end |
| **Hash the period of the group's clock into the root** | Exact, and stores nothing |

**Fix.** A period is as long as a record is kept. So a run that finds no record is in a later period than the last run, and one that finds a record is told apart by it, as before. The length is hashed too,
so that a changed setting cannot bring an old period's number back. That adds a few bytes to one hash; its cost was not measured.

**What it costs.** A restore from an incomplete archive loses commands that have made calls. If a period ends between such a command and its retry, the provider acts again. The default period is a week, so that is about
one such restore in 170 for each hour that is lost, by arithmetic. With random keys it was every one. An archive that effects wait for loses no such command, and a chosen key has no period.

No rule avoids both. With no record, a key can rest only on the command and the time. If it were the same for any two times that are close, it would be the same for all times.
[Action keys](../../decisions/restore/action-keys.md) had already settled which gives way: two actions must never share a key.

**Test.** `ActionKeysTest.aCommandThatRunsAgainAfterItsRecordHasGoneIsAnotherAction`.
