# Checkpoints fall behind on a starved host

Status: fixed.

**Found by.** A model, timing `2b5f81d8` [in turn with `b3d71c79`](../../../docs/performance.md#the-headline).

**How it showed.** All three runs said `short_of_room` for 1 to 14 s, with 80 GB of disk free at the start. A node's log reached 1.3 to 1.5 GB, against 0.5 to 0.8 in the release. They refused 0.7 to 9.8%, and the release 0 to 4.5%.
The host withheld more from these runs than from the release's, so it is not shown that this is a regression, but it may be.

**Cause.** It was a regression. [Checkpoints yield to a late log](../../decisions/storage/even-checkpoints.md), and a sync also looks late when its thread has no processor. The writers slept for most of their time, and hurried only just short of the limit.
A node that is short of room also slows its drains, which would explain the calls that left 20 s late. That was not traced.

**Fix.** [They yield only up to a ceiling, which sinks.](../../decisions/storage/a-sinking-ceiling.md)

**Test.** `WriteRateTest.aHostThatStaysStarvedGetsItsSlackBack`.
