# A backup's uncommitted entries charged a card twice

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** The nodes crashed with an order in the primary's log alone, and were backed up. The others came back first and dropped it, and the client's
retry charged the card. A restore of the backups charged it again, under the first key.

**Cause.** A restore took the lost history to have had every entry of the newest copy, and so each of its effects under the same ID and key.
`recover keep` assumed the same of the history that it gave up.

**Fix.** The operator's command names the last *common* entry: the highest commit number of any copy, or an entry of the newest view that most copies hold [in that view](restore-trusts-a-fetched-entry.md). The restore's
entry lists the sequences issued by then. Later open effects are *uncertain*, and become unknown unless a handler chose the key. No entry is dropped. After `recover keep`
no entry counts as common, since the state at the fork has usually been checkpointed away.

**Cost.** An operator settles those effects: the last commands of a copy that is newer than the rest or was taken under load, and every open effect after `recover keep`.
The restoring primary reads one row and its unstored entries on its loop.

**Tried and failed.** Commit numbers alone lag by an entry even after a clean stop. An op in the restore's entry is no use to a replica that has checkpointed past it.

**Test.** `UncertainEffectsTest`, and `CommonEntryTest.aLastEntryIsCommonOnlyIfAMajorityOfTheCopiesHoldIt` in `vsr`.
