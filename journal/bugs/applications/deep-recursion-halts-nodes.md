# A handler's stack overflow halted its node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** One query that walked a chain of records by recursion halted three primaries in turn.

**Cause.** A look-up runs on the handler's stack. An overflow inside it passed for a damaged store. It could also leave the row index half changed, or
end a static initialiser of the engine or of Jackson.

**Fix.** Every call from a handler into the engine first checks that 128 KiB of stack is left, so the overflow strikes before anything has changed.
The check calls a generated method with that many local variables, for which the JVM tests the stack even in compiled code. An error that still ends a
look-up halts the node, where the handler could have swallowed it.

**Cost.** Some tens of nanoseconds a call, and an eighth of a handler's stack. Binding a value that is nested hundreds of levels deep can need more
than is checked for; that fails the run. Most calls [now check for less](../../decisions/load/sealing-less-often.md).

**Tried and failed.** A plain recursion as the check took 3.4 µs for 47 KiB, which an order would pay some thirty times.

**Test.** `StackOverflowTest`, for commands, queries and outcome handlers, and with the check compiled.
