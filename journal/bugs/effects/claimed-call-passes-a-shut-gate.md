# A call with a chosen key left after the archive's gate had shut

Status: fixed.

**Found by** the simulator, at seed 464741401473 of a build in progress, and traced by a model. `ArchivedFirst` saw a call leave while the archive said that it was incomplete, and its group was not yet detached.

**Cause.** A call passes the gate and then claims its key at another group. That took over 0.4 s here. Meanwhile an operator began a detachment, which shuts the gate, and nothing asked it again.

**No unarchived call left.** The effect and its mark lay within the archive's 62 entries, and the detachment was entry 89. So the first guess, a gap in the checker, was half right.
But the gate also shuts when the archive has failed or forked, and such a call passed it then too.

**Fix.** `Dispatcher` asks the gate again once the key is claimed. Other calls pay nothing, and the checker is unchanged.

**Test.** `ChosenKeyTest.aCallWaitsIfTheArchiveHasFailedWhileItsKeyWasClaimed`.
