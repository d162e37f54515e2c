# A stored call acted twice after every disk was put back

Status: fixed.

**Found by** an outside check by a model, on real nodes with default settings.

An operator resolved a held at-most-once call from the service's records. Its handler then queued a keyed charge, or stored a keyed refund as an undo. Both left at once, under other keys than in the lost history.

**Cause.** The handler's run was named by its effect's ID, which differed between the histories, and a stored call's key follows from that name. After a restart of every member, every keyed call was sent if its key had not lapsed.

**Fix.** A restart [holds each call whose key may differ](../../decisions/restore/keys-that-timing-chose.md), by the test that a restore uses.

**Tests.** `SwappedRunsTest.onlyAKeyThatIsSureToRecurIsSentBeforeThat` and `afterEveryDiskIsPutBackWhatFollowsAWaitAwaitsTheRelease`.
