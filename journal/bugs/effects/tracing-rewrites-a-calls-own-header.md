# Tracing rewrote a call's own header

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Three attempts had three values of `traceparent`, and none was the call's own.

**Cause.** Both the command's trace and the attempt's span were written over it.

**Fix.** The call's own wins, and a destination that allows the header gets the same value in every attempt. Refusing the name in `allow.headers` would have stopped nodes that work.

**Test.** `ShapedCallsTest.tracingLeavesACallsOwnTraceparentAlone`.
