# An enum's stuck initialiser froze its node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An enum's static initialiser hung when Jackson first touched it. The run was left behind, and then the loop froze, or the built-in
outbox was barred and halted the node.

**Cause.** The run kept a lock of a mapper that the whole process shared.

**Fix.** Each class that is bound has a mapper of its own, and the loop writes a refusal with a class of its own.

**Cost.** A type that is nested in several others is examined once for each. Handlers that bind the same outer class, such as a list, can still wait
for each other; they are left behind.

**Test.** `RecordsReadBackTest.anInitialiserThatHangsHoldsUpNoOtherClass`.
