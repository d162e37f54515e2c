# What can still be lost or doubled at level 6

**Status.** Open. **Found by** models that tried to break the archive, timers and messages. None of these has a test yet.

| Case | Why it is open | What to try |
|---|---|---|
| A timer's name differs when its command runs again in a restored history | **Fixed.** The name was part of the root of its calls' keys. | [The root now derives from the command and a count](action-keys.md#timers); see `ActionKeysTest` |

Disks that are all put back from snapshots of different moments can also lose or double a message. That is outside [the assumptions](../docs/guarantees.md#assumptions).

A release over HTTP could repeat actions too. [That is fixed](release-for-the-cluster.md).

A timer's records could expire when most clocks were set back. That is [fixed](bug-slow-clock-expires-a-timers-records.md#when-most-clocks-are-set-back).
