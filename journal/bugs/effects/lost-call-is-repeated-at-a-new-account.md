# After a full restart, a keyed call was sent to a new account although a lost history had made it

Status: fixed.

**Found by** a model that was deriving pure rules from the outbox, and had to say what protects a call that a lost history may have sent. The answer was "its key", and a key is valid only at one address.

**How it showed.** A charge was open and unsent in a snapshot. It was then made, all disks were put back, and the nodes came up with another address or account. The charge went out at once, and acted a second time.

**Cause.** `RestartCheck` let a keyed call go if its key was young, and never asked where the key had been used. A mark and a restore both record that. A restart did not, and the destination's logged address was overwritten in the first turn.

**Fix.** When the address changes while a restart is unreleased, the destination's record notes the op and that restart's last command. The calls that the restart covers then wait for the release. Later calls go on, and so do those of a later restart, unless they belong to a timer's or a message's chain.

The two fields are written at level 11 too. A stop of all nodes for the upgrade is just such a restart, and level 11 keeps and ignores tags that it does not know.

**Not chosen.** Logging the hold at each such change. Most clusters have an unreleased power cut somewhere in their past, and `semel status` would then fail over a change that concerns no call.

**Cost.** Stopping all nodes to change an address or credentials now needs a release, if keyed calls were open.

**Limit.** A lost history may itself have moved to an address which the nodes no longer have, as when the cluster file is put back with the disks. Nothing that is left shows that.

**Test.** `FullRestartTest.aKeyedEffectWaitsIfItsAccountHasChangedSinceALostHistoryMayHaveSentIt`.
