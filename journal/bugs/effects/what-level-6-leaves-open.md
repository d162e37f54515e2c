# What could be lost or doubled at level 6

Status: fixed.

**Found by** models that tried to break the archive, timers and messages.

| Case | Fix | Test |
|---|---|---|
| A release over HTTP, after an archive had lost its end unnoticed, could repeat actions | [One check for every release](../../decisions/restore/release-for-the-cluster.md) | `RestoreCommandTest` |
| A timer's records could expire when most clocks were set back | [A logged offset](../applications/slow-clock-expires-a-timers-records.md#when-most-clocks-are-set-back) | `TimersTest` |
| A fail-over forgot that offset while a group was at level 6, as during an upgrade | It is logged at level 6 too. That build's applier stores a group's field by its number, known or not. | The same, at level 6 |
| A timer whose name held a time or a random number acted again in a restored history | [Its keys derive from its command and a count](../../decisions/restore/action-keys.md#timers). At level 6 they still derive from the name, so the calls of a timer that may have a twin are held. | `ChangingNamesTest` |
| So did a call with such a path, or a message with such a target; and a lost command's retry at fenced and at-most-once destinations | [Held, unless an operator has declared otherwise](../../decisions/restore/action-keys.md#names-that-may-differ) | `ChangingNamesTest`, and mistakes 85i and 85j |

Disks that are all put back from snapshots of different moments can lose or double a message. That is outside [the assumptions](../../../docs/guarantees.md#assumptions).
