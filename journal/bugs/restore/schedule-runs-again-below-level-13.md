# A schedule acts again when every disk is put back to before the upgrade

Status: open.

**Found by** an outside check by a model, on real processes. It is new since c083cef6f.

**How it shows.** Every disk is snapshot under c083cef6f. After the upgrade, eight schedules bill. The disks are put back and c083cef6f starts on them: all eight bill again, with no release. With c083cef6f throughout, their keys recur. If this version starts on all the disks, it raises the level first, and the calls are held. The engine's test shows that it too bills again while the level cannot rise, as when a member is absent.

**Cause.** From level 13 a schedule's run [draws its keys from its time](../../decisions/restore/keys-that-timing-chose.md). Below that level it draws the old ones, and no tag holds them. A call that a sequence or a saga stores after the snapshot also has another name in each release. Those acted twice after a release, and by reading they need none below level 13.

**Not built.** Nothing can make c083cef6f hold these calls, so only equal keys would do.

- Going back to the old keys brings back [a time that takes an earlier time's answer](schedule-takes-an-earlier-times-answer.md), which needs no upgrade.
- A series could keep the old keys until it skips a time, and then mix that time in. Only the library knows of a skip, so older workers would not gain, and it has no way to change a timer's root.

**Test.** `KeysAcrossLevelsTest.aScheduledRunKeepsItsKeyWhenDisksArePutBackToBeforeTheUpgrade` is expected to fail.
