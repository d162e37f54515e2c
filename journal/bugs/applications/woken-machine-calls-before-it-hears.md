# A machine that wakes can make a call before it has heard the time

Status: fixed.

**Found by** a model that tested [a fix](fresh-absence-pays-twice.md) on real processes.

**How it shows.** A primary's machine stands still with both of its clocks, as a paused VM does. A retry that falls due before the node has read a peer's new heartbeat goes by the old time. In one run of six, a call started 25 s after its deadline, within 0.2 s of the waking. If the standstill outlasts `key-lifetime`, a keyed call in doubt can act twice, even on a new connection. Another model showed that in one run of six, and in both runs in which the node heard its peers only after 0.7 s. Earlier releases have it too.

**Two runs that look alike.** In one the machine runs on, and in the other it stands still for a day just after its last check. Every clock and message that it has seen is the same, and the call must start in the first.

**Not built.** A round trip to a majority before each call would narrow the gap, and not close it. A confirmation now serves for 2 s of the node's own clocks.

**Left to try.** That model agreed with the two runs for deadlines, but not for keys. A node could connect, then confirm its view with a majority, and only then write. That would cost a round trip for each new connection, and leave only the pause that outlasts a connection too.

**Fix.** What was left to try: [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md). The two runs above remain as an assumption, but the pause must now outlast the call's connection too.

**Tests.** The first three scripts of `PausedPrimaryScriptsTest`, which all wrote the call before the fix, and the simulator's two faults that stop both clocks. Planted mistakes 92a to 92c.
