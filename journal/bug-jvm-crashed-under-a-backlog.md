# Three JVMs crashed under a backlog, and the cause was never proved

Open.

**Found by** models, [measuring at peak load](collector-and-cold-start.md).

**How it showed.** One node crashed with a 1 GB heap. Later two died within six seconds, while draining the backlog of a five-minute outage at 80,000
orders a second. Those two had a SIGSEGV in the marking of generational Shenandoah, on Temurin 25.0.3.

**Cause.** Not known. Others report crashes of that mode on JDK 25. But a node also runs native code, which could corrupt the heap in the same way.

**Tried and failed.** Nodes now use Shenandoah without generations, and the same outage crashed none. One run does not prove the cause.

**Test.** None, and no deterministic one is possible: the crash took minutes of peak load on five machines, and did not come in every run.
