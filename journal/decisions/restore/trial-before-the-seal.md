# A trial before the seal

Status: in force.

**Problem.** A seal cannot be undone, and most refusals of a restore came after it. One [shut out a sound cluster](../../bugs/restore/take-over-before-a-gap-seals-and-then-refuses.md).

| Option | Verdict |
|---|---|
| List the objects | Misses damage, gaps and wrong clocks. |
| Read the entries, and judge the cut from them | Repeats the builder's rules, and cannot tell which checkpoint the builder will take, since only a checkpoint's state has its hybrid time. |
| Build every group, seal, and build again | Exact, with no second set of rules. But the measured restore after a disaster serves in 151 s against a target of 300 s, and this would about double its building. |
| Keep the trial's result if the plan is unchanged | Nodes that run at once draw different plans, so all but one would build twice anyway. |

**Choice.** A plan with a cut or a ledger is built for all groups, one node's share at a time, in the folder that is being restored. Its old cluster usually still serves meanwhile. A plan to the archive's end only has its objects read and its entries followed, unless those show [a lost message](../../bugs/restore/lost-message-is-refused-after-the-seal.md). Neither cost has been measured at full size.

The old nodes are asked before the trial and after it, and the plan takes its time after the seal, since waits for the old cluster's calls count from then.

**What can still come after the seal.** An object that is lost in between, and [a gap that arrives with the seal](../../bugs/restore/drain-adds-a-gap-after-the-trial.md). `--incomplete --afresh` then finishes the restore.
