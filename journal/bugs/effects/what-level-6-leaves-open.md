# What could be lost or doubled at level 6

Status: open.

**Status.** Fixed, with remainders. **Found by** models that tried to break the archive, timers and messages.

| Case | Fix | What remains, with no test |
|---|---|---|
| A release over HTTP, after an archive had lost its end unnoticed, could repeat actions | [One check for every release](../../decisions/restore/release-for-the-cluster.md) | |
| A timer's records could expire when most clocks were set back | [A logged offset](../applications/slow-clock-expires-a-timers-records.md#when-most-clocks-are-set-back) | Until a group has reached level 7, a fail-over forgets that offset |
| A timer whose name held a time or a random number acted again in a restored history | [Its keys derive from its command and a count](../../decisions/restore/action-keys.md#timers) | An archive of level 6 keeps the old fault. |

A call's path and a message's target stay in their keys, so one that holds a time or a random number is another action in a restored history.
Such calls, and those of several timers with random names, are now [held](../../decisions/restore/action-keys.md#names-that-may-differ). Three cases still get through, and `ChangingNamesTest` expects the first two to fail:
a random part that looks like a word, a lost command's retry after the release, and a later run in the chain of a retry whose own names were sound.
Disks that are all put back from snapshots of different moments can lose or double a message. That is outside [the assumptions](../../../docs/guarantees.md#assumptions).
