# A hand-over undid an operator's repeat after a restore

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Twenty repeated effects were unknown again after a planned stop, and none was sent.

**Cause.** Every new primary marked all plain rows up to the restored sequence as in doubt.

**Fix.** The [survey](../effects/unknown-effect-hides-behind-backlog.md) marks all rows of the copy once, and the restore then ends in the log.
`repeat` is refused until it has.

**Cost.** `repeat` may have to wait some seconds after a restore.

**Test.** `RestoreTest.aRepeatAfterARestoreOutlastsAFailOver`.
