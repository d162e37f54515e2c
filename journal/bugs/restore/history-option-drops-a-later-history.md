# `--history` dropped a later history

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** A follower with `--history` had gone on with the history after a restore, and was current. The operator put `--take-over` in place of `--follow`, as the command advises. That restored the first history, and dropped all 5 charged orders.

**Cause.** A follower took the name for its whole line, and a take-over for that one history.

**Fix.** [A take-over proves what it keeps](../../decisions/restore/a-take-over-proves-what-it-keeps.md). The name says which cluster is meant, and only `--at` drops commands. A take-over that names a history is refused before the seal if a later one has run, by its time if it has one.

**Test.** `FolderRestoreTest.onlyATimeDropsALaterHistory`.
