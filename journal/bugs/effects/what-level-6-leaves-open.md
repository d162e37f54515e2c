# What could be lost or doubled at level 6

Status: open.

**Status.** Fixed, with remainders. **Found by** models that tried to break the archive, timers and messages.

| Case | Fix | What remains, with no test |
|---|---|---|
| A release over HTTP, after an archive had lost its end unnoticed, could repeat actions | [One check for every release](../../decisions/restore/release-for-the-cluster.md) | |
| A timer's records could expire when most clocks were set back | [A logged offset](../applications/slow-clock-expires-a-timers-records.md#when-most-clocks-are-set-back) | Until a group has reached level 7, a fail-over forgets that offset |
| A timer whose name held a time or a random number acted again in a restored history | [Its keys derive from its command and a count](../../decisions/restore/action-keys.md#timers) | Several timers of one command, with random names, can swap keys. An archive of level 6 keeps the old fault. |

A call's path and a message's target stay in their keys, so one that holds a time or a random number is another action in a restored history.
Disks that are all put back from snapshots of different moments can lose or double a message. That is outside [the assumptions](../../../docs/guarantees.md#assumptions).
