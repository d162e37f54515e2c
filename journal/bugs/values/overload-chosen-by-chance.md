# In a rare JVM, every handler that used a record failed

Status: fixed.

**Found by** the record checker, in a rolling upgrade: one node of b3d71c79 answered 500 from its first request until it was restarted. Its log had an `IllegalAccessError` for `MethodHandles.classData(Class)`. Today's build had the same code.

A record's generated codec named each method that it calls, and took the first of that name in `getDeclaredMethods` that was not private. `classData` has a package-private overload, and the order of that list is not specified. That run had given the old build a class archive of the new one, so the JVM probably shared no classes. Its four peers had the same options and were well, so the order varied between starts. No run with the usual options has shown it.

The choice now passes over what generated code cannot call, and refuses a name that still fits twice.

**Tests.** `HiddenClassTest`. Only its second case tells the rules apart in an ordinary JVM, which lists the public overload first.
