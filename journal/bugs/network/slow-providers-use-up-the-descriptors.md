# Slow providers used up the file descriptors

Status: fixed.

An outside check by a model found it. Three nodes with 4,096 descriptors and six providers that took 10 s halted together within 15 s, with `Too many open files`.

**Cause.** Only connections beyond the first 256 of a pool were counted, and there is a pool for each loop, destination and URL.

**Fix.** All but a pool's first connection come from `ConnectionShare`, a quarter of the descriptors. A pool may hold no more than is still free. With few descriptors, calls to slow providers now wait for a connection.

**Test.** `ConnectionShareTest`.
