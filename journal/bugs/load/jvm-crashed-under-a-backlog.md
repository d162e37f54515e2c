# Three JVMs crashed under a backlog, and the cause was never proved

Status: open.

Open.

**Found by** models, [measuring at peak load](../../decisions/load/collector-and-cold-start.md).

**How it showed.** One node crashed with a 1 GB heap. Later two died within six seconds, while draining the backlog of a five-minute outage at 80,000
orders a second. Those two had a SIGSEGV in the marking of generational Shenandoah, on Temurin 25.0.3.

**Cause.** Not known. Others report crashes of that mode on JDK 25. But a node also runs native code, which could corrupt the heap in the same way.

**Tried and failed.** Nodes now use Shenandoah without generations, and the same outage crashed none. One run does not prove the cause.

The [miscompiled branch](compiler-takes-the-wrong-branch.md) is an unlikely cause. It makes the interpreter go on in the wrong branch, where types and bounds are still checked, so it should not
yield a reference into the middle of an array.

One node was then run with generations, with that optimisation on, and with `-XX:+ShenandoahVerify` and `-Xcheck:jni`, in a heap of 700 MB. Every service failed for two minutes, until 164,000 orders waited.
The heap was sound at every check, and no native call wrote outside an array. That run had a fiftieth of the rate and no drain, so it only makes native code a less likely cause.

**Test.** None, and no deterministic one is possible: the crash took minutes of peak load on five machines, and did not come in every run.
