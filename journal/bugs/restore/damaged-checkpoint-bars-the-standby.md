# A damaged checkpoint barred the standby that had every entry

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** The object that describes a group's only checkpoint decayed, and the main site was lost. The current standby's take-over was refused, with `--incomplete` too.

**Cause.** A plan took a group's end from its latest checkpoint and the streams' marks. A follower that started again also gave up a group whose first checkpoint it could not read.

**Fix.** With `--incomplete`, such a group ends where the marks do, and only a standby that reaches that op and hash can restore it. It does not count as complete: a checkpoint that the standby never read may have bridged a gap and let calls go, and the damaged object looks the same either way. [That is stricter than it need be](../../measurements/checks/trying-take-overs.md#a-damaged-description) for one that it has read. A follower goes on with its rows, since hashes show any gap.

**Test.** `FollowerTest.aStandbyNeedsNoDescriptionOfItsOnlyCheckpoint`.
