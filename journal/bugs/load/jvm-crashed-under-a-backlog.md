# Three JVMs crashed under a backlog, and the cause was never proved

Status: fixed, by keeping out of the mode in which they crashed.

**Found by** models, [measuring at peak load](../../decisions/load/collector-and-cold-start.md).

**How it showed.** One node crashed with a 1 GB heap. Later two died within six seconds, while draining the backlog of a five-minute outage at 80,000
orders a second. Those two had a SIGSEGV in the marking of generational Shenandoah, on Temurin 25.0.3.

**Cause.** Not known. Others report crashes of that mode on JDK 25. But a node also runs native code, which could corrupt the heap in the same way.

**Tried and failed.** Nodes now use Shenandoah without generations, and the same outage crashed none. One run does not prove the cause.

The [miscompiled branch](compiler-takes-the-wrong-branch.md) is an unlikely cause. It makes the interpreter go on in the wrong branch, where types and bounds are still checked, so it should not
yield a reference into the middle of an array.

One node was then run with generations, with that optimisation on, and with `-XX:+ShenandoahVerify` and `-Xcheck:jni`, in a heap of 700 MB. Every service failed for two minutes, until 164,000 orders waited.
The heap was sound at every check, and no native call wrote outside an array. That run had a fiftieth of the rate and no drain, so it only makes native code a less likely cause.

**Why it is closed.** All three crashes, [the first included](../../decisions/load/memory-budget.md), were in the generational mode, and this journal records none since it was turned off.
[Another server](https://github.com/adoptium/adoptium-support/issues/1386), with none of Semel's code, gets a SIGSEGV in that mode, and its report is labelled as needing a backport to JDK 25. That is evidence and no proof, so a crash with the shipped options reopens this page.

**Fix.** The shipped options name the mode. Neither `JAVA_TOOL_OPTIONS` nor a later JDK's default can turn generations on by itself.

**Test.** `CollectorChoiceTest.aMachinesDefaultsDoNotMakeANodesCollectorGenerational`. The crash itself has none: it took minutes of peak load on five machines, and did not come in every run.
