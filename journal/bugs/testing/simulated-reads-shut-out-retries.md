# The simulated users' reads shut out their own retries

Status: fixed.

**Found by** seeds 363703610273, 363703612345, 363703613241 and 363703615545, which broke "a restored cluster settles".

**Cause.** After a restore from an incomplete archive, the simulated operator releases the destinations once every retry has been answered. The simulated users sent all their requests at one instant, always in the same order. These seeds let 16 to 19 requests wait in a group. Reads of held orders took every place at every poll, so the retries behind them were refused as overload, and the operator never asked for a release. The nodes did as documented. A first guess, that the held backlog had reached its quota, was wrong.

**Fix.** Each poll sends the retries first. Its requests, the limits, the deadline and the checks are the same. In 120 runs of orders, planted mistake 85i is caught twice and 85j once, both before and after.

**Test.** `RetriesTest` runs the first seed.
