# The libraries lack the guard against the compiler's fault

Status: open.

**Found by** a model that read the journal. Nodes refuse to start without `-XX:-SplitIfBlocks`, because Java's optimising compiler [can take the wrong side of an if](../load/compiler-takes-the-wrong-branch.md). A user's program with the client or the receiver library has no such guard. The JDK's fix, JDK-8376400, also has backports to 21 and 26.

**How it shows.** On Temurin 25.0.3 with no options, the receiver's reader of control bodies was given three million of `{}`, and then an empty one. It threw `ArrayIndexOutOfBoundsException` in two runs of two. After `{"view":7}` it did not, in two runs. No node sends such bodies, and no wrong outcome has been seen. But any compiled code can be hit.

| Try | Result |
|---|---|
| Set the option from the library | The JVM answers that it is not writeable. |
| Add a compiler directive at run time | The JVM refuses a directive with that option. |
| Keep the optimising compiler from the library's classes | Not built. The one fault that shows lies in Jackson, and the JDK's and the driver's classes are as exposed. Only slowing the user's whole JVM would cover them. |
| Refuse to start, as a node does | Not done. It stops every program that uses a library until its command line changes, on mended JDKs too, for a harm that has not been seen there. It is the one complete fix that is known. |

Until then the manual gives the option.

**Test.** `CompiledBranchTest.aReceiverDoesNotRunWithTheFaultyOptimisation`, which is expected to fail. It asks for the refusal, since the fault itself depends on the compiler's timing.
