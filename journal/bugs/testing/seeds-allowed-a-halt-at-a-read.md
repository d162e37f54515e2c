# Random seeds allowed a node to halt at a failed read

Status: fixed.

**Found by** a model, reviewing changes to tests.

**How it showed.** When the simulator's drives learned to fail reads, a halt at one was made as acceptable as a halt at a failed write.

**Cause.** Both failures had one type, and the simulator restarted any node that halted on it.

**Fix.** A halt at a read that fails once now fails the seed. Seed 133 then found the one read that was not repeated: a start writes the end of its log
over itself, and halted if reading it failed. That read is now tried three times, as all others are.

**Cost.** None. A halt at a sector that stays unreadable, or at [a write that finds no room](../storage/full-disk-needs-an-operator.md), is still allowed.

**Test.** Every seed with the fault "fail some reads", and `FullDiskScriptsTest.noNodeHaltsAtReadsThatFailOnce` and `norDoesOneThatIsStarting`.
