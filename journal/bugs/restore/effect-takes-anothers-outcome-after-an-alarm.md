# An effect took another's outcome after the restore that an alarm asked for

Status: fixed.

**Found by** a model that read the code while it traced seed 4009681, which showed only a stall. The wrong answer was then shown in the engine's tests. Neither has been shown on real processes.

**The stall.** An archive had lost its end, but the receiver's highest sequence happened to fit, so the restored cluster was released. The receiver then said that an open effect was closed, which halts the destination.
The operator restored with `--incomplete`, as the manual says for that sign. The alarm still stood, and held every call to that name.
[An earlier fix](alarm-outlasts-the-restore-that-it-asks-for.md) ends an alarm whose text names that option. Only two of the four signs of a log that has gone back named it: `closed` and `different-body` did not.

**The wrong answer.** The first idea was to add the option to those two texts. But `different-body` means that one ID stands for two effects, and a restored cluster takes a receiver's word on its open effects by their IDs.
The signs that already ended with a restore had the same flaw:

1. A receiver takes Bob's effect. Every disk is then put back, and no archive has the lost entries.
2. The first fence shows a sequence that was never issued, and halts the destination.
3. The group still takes commands, and Alice's effect gets Bob's ID.
4. The operator restores with `--incomplete`, and releases. Alice's handler hears Bob's success, and her call is never made.

The simulator misses this, since it puts disks back only while effects wait for the archive. Such a group is forked, and refuses commands.

**Fix.** `haltForRollback` adds the advice to every such sign, so the restore ends them all. Any restore that finds such an alarm on a number which is still issuing makes the open effects of all the group's fenced numbers uncertain, as an import does for its tail. They become unknown. A repeat asks the receiver first, and is refused if the ID is taken.

An alarm on a retired number marks nothing, since that number has issued no sequence twice. That is the usual case, after an archive has lost its end.

**Cost.** Such a restore leaves every open fenced effect of the group to an operator. `RepeatedRestoresTest.theRestoreThatAnAlarmAsksForEndsThatAlarm` expected its effect to be sent unasked, and now repeats it.

**Rejected.** Marking only the sequences issued after the alarm would miss those issued between the put-back and the first fence's reply.

**What is left.** Putting every disk back [breaks an assumption](../../../docs/guarantees.md#assumptions). The same mix-up could follow a `clear-alarm` and a fail-over, or come with no alarm, which [a later fix](new-effect-takes-a-lost-ones-outcome.md) ended.

**Test.** `UncertainEffectsTest.norAfterTheRestoreThatEndsAnAlarm` and `RepeatedRestoresTest.soDoesItEndOneThatACallHasRaised`. Both failed before the fix. Planted mistake 86h.
