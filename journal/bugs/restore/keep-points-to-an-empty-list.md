# `recover keep` pointed to a list of outcomes that was empty

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, reading the code.

**How it showed.** The command told the operator to search the logs for "check these outcomes". No node had logged that, which read as if no outcome were in doubt.

**Cause.** That list is made from the entries after the common one. After `keep` no entry counts as common, and a checkpoint has usually taken the early ones. A closed effect leaves no row.

**Fix.** The command and the manual now say which outcomes to check, and that no log lists them all. The doubt itself [has no fix](restored-tail-keeps-a-dropped-refusal.md).

**Test.** `RecoverTest`, which checks what `keep` prints.
