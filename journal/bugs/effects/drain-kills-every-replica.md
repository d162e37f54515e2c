# A drain that left large effects open killed every replica

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A backlog of small effects and 250 KB documents drained, and the receiver put the documents off. All nodes ran out of heap, and again at each
start.

**Cause.** A close takes three bytes of log, but rewrites its whole page. A checkpoint held all rewritten pages at once and counted none of them. One entry can
close tens of thousands of effects, so taking fewer entries is not enough.

**Fix.** `PageChanges` counts the pages as it makes them, against a 32nd of the memory budget. If one entry alone is over that, the store first splits its
pages, in bounded writes at the same checkpoint, until the touched effects share no page with others. A split changes no effect, so a crash, a snapshot or an
earlier release may meet it half done. An effect of 32 KiB or more now has a page to itself, and a scan ends at 1 MiB. A cluster that the last release left in
this crash loop came up whole.

**Cost.** Small heaps make more and smaller writes. Pages that were split compress less well.

**Tried and failed.** Writing the new pages first and the checkpoint last was rejected: replay would have to accept closes of effects that are not stored, which
hides real damage.

**Test.** `PageRewriteTest`, and `RandomBytesTest` with seeds.
