# A gateway's 200 passed for the bucket's

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** A gateway answered writes with a bare 200 and dropped them. The first such segment's calls left, and a restore that counted as complete lacked 4 of 111 charged orders. And when nginx served a maintenance page with 200, one or two of three nodes halted with `StackOverflowError`.

**Cause.** `BucketStore` believed any 200. Every name then seemed to exist, so a series ended near 2^63, and each page read as a damaged object, whose predecessor was read by recursion.

**Fix.** [Only the bucket's own proof counts](../../decisions/restore/only-the-buckets-proof-counts.md). A search for a sound predecessor is a loop, which ends after 1,000 bad objects.

**Test.** `GatewayTest`, and `NameIndexTest.aStoreThatClaimsEveryNameEndsInAFault`.
