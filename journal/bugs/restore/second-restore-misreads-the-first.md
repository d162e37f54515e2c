# A second restore drew wrong conclusions from the first

Status: fixed.

**Found by.** A model, testing from outside.

| How it showed | Cause | Fix |
|---|---|---|
| Restored nodes were started with no `[backup]`, and served. The next restore was called complete, and four at-most-once calls acted twice. | The plan said that effects would wait, but each group decided that by its first primary's file | The restore logs the attachment itself, with the archive's ID. Such nodes now wait until they are detached. |
| A restore with `--incomplete` was given up, and the next one, without it, was called complete | Only the newest request was read | The plans of all later histories count |
| A node had begun empty and copied from the others. After the next loss, its restore gave the state of the *first* loss, and sealed nothing. | The first plan still awaited its claim | A plan does not await a node that has a stream in its history. The command prints the plan's time. |
| After `--afresh`, `backup status` and `verify` exited with 1 for a whole retention | The history that was given up had a seal and no manifest | A history with nothing but a seal is not listed |

**Cost.** None for a running cluster.

**What remains.** A drill that was left half done still awaits its other nodes, and so does a take-over for a node that never ran. The names that the nodes print then differ.

**Test.** In `RestoreCommandTest`: `aRestoredClusterThatStartsWithoutItsArchive…`, `aRestoreThatIsGivenUp…` and the end of `aDamagedArchive…`.
