# An upgrade keeps a purged key's refused message

Status: open.

**Found by.** A model, testing real processes from outside.

**How it showed.** A key with a kept refusal was purged at feature level 7. After the upgrade, `semel key show` still gave the message's input.

**Cause.** [Refusals are blanked](purge-keeps-a-refused-message.md) by the pass that follows a purge. The earlier release deleted a purge's row when it ended, so no pass runs for it.

**Fix.** None has been tried. Purge the key again, or discard the refusal.

**Test.** `OrphansTest.andOfOneWhosePurgeTheEarlierReleaseHasEndedAndForgotten` is expected to fail. It keeps the refusal and deletes the purge's row, as the earlier release did. The test before it leaves the row, and passes.
