# A loop that its group had left wrote a call after an operator's repeat

Status: fixed.

**Found by** a model, by reasoning about [former primaries](former-primary-calls-after-it-was-heard.md). The guarantees took it for an assumption. A script has now shown it.

**How it showed.** An at-most-once call waited for its connection while its group moved to another loop. The former loop passed the call's last check, and hung for 40 s. The view changed, the node answered from the new loop, and an operator was allowed to repeat the effect. Then the former loop wrote its call too.

**Cause.** A successor takes an answer in a later view for proof that no call is left to write. That holds only if the thread that answers is the one that writes.

**Fix.** Only the loop that holds a group writes its third parties' calls. A move stops those that have not begun, and the new loop makes them again. A loop gives a group away in a task of its own, and a call's last check and its write are one task, so a thread that hangs between them keeps the group, and its node stays silent.

The other suspected case was already safe. A node takes a new disk identity only after each of its loops has run a task (`RealHostFolder.setAside`).

**Rejected.** Awaiting the former loop before the next view is answered. One hung loop would then stop groups that had left it.

**Cost.** The calls that wait for a connection when their group moves are marked again. Each call reads one more volatile field.

**What it does not cover.** A large body that has begun, and whose last bytes are held up, is a call that arrives after its `timeout`. A network can do the same, and P3 assumes that it does not.

**Test.** `PausedPrimaryScriptsTest.norWhileALoopThatTheGroupHasLeftHangs`, and planted mistake 92k.
