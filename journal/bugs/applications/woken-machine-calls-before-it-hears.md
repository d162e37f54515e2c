# A machine that wakes can make a call before it has heard the time

Status: open.

**Found by** a model that tested [a fix](fresh-absence-pays-twice.md) on real processes.

**How it shows.** A primary's machine stands still with both of its clocks, as a paused VM does. A retry that falls due before the node has read a peer's new heartbeat goes by the old time. In one run of six, a call started 25 s after its deadline, within 0.2 s of the waking. By reading, a keyed call in doubt could act twice if the standstill outlasted `key-lifetime`, even on a new connection.

**Two runs that look alike.** In one the machine runs on, and in the other it stands still for a day just after its last check. Every clock and message that it has seen is the same, and the call must start in the first.

**Not built.** A round trip to a majority before each call would narrow the gap, and not close it. A confirmation now serves for 2 s of the node's own clocks.

**Test.** `MemberClocksTest.aMachineThatHasStoodStillStartsNoOverdueCallBeforeItHearsAPeer` is expected to fail.
