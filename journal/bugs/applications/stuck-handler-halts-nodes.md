# A stuck handler halted every node on which it had begun

Status: fixed.

**Found by** the project itself, as a limit in its manual.

**How it showed.** After twenty good runs, a handler that stuck at a monitor or inside the JDK halted its node with exit code 70. Eight bad keys
barred it for every customer, on every node and across restarts.

**Cause.** Handlers ran on the event loop's own thread unless they came to a call that was known to wait, and nothing can get a thread out of a
monitor. Bars were counted over all nodes and all time, though only a living process holds their threads.

**Fix.** A jar's handler always runs on a spare thread, which the loop can leave behind. The trial, the list of calls that may wait and the restart at
such a call are gone. Bars close a handler for every key only in the process that [holds eight of its runs](stuck-runs-keep-their-threads.md).

**Cost.** An order of the plain Larkfield, which is five runs, holds its loop for 79 µs where it took 35, with the other fixes to values included
(`testing/primary-cost/run`, 4 cores of a shared machine). Each side spins for up to 50 µs at a hand-over, so a busy loop takes up to two cores.

**Tried and failed.** With a shared pool of threads that slept between runs, an order took 667 µs against 55.

**Test.** `StuckHandlerTest`, `ApplicationsTest.aRunThatCannotBeStoppedIsBarredAndLeftBehind` and `BarsTest`.
