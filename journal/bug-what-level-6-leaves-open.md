# What can still be lost or doubled at level 6

**Status.** Open. **Found by** models that tried to break the archive, timers and messages. None of these has a test yet.

| Case | Why it is open | What to try |
|---|---|---|
| Most clocks are set back by over 10 s while a timer waits | A [pin](kept-records.md#timers) ends by the group's running time, and its timer by the wall clock | Log the fall of the agreed time, and hold the watermark back by as much |
| A timer's name differs when its command runs again in a restored history | **Fixed.** The name was part of the root of its calls' keys. | [The root now derives from the command and a count](action-keys.md#timers); see `ActionKeysTest` |

Disks that are all put back from snapshots of different moments can also lose or double a message. That is outside [the assumptions](../docs/guarantees.md#assumptions).

A release over HTTP could repeat actions too. [That is fixed](release-for-the-cluster.md).
