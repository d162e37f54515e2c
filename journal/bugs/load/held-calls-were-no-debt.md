# A hot group admitted orders while its calls ran seconds late

Status: fixed.

**Found by.** A model, offering one group 15,000 orders a second. [Another](../../measurements/checks/trying-admission-and-full-disks.md) traced it.

**How it showed.** For 18 s the group admitted more orders than it settled, and refused none. Calls left 12 s late at p99. The audit was clean.

**Cause.** [Admission](../../decisions/load/admission-by-payment.md) steers by how long calls and outcomes have waited for the loop. No call starts while 2,048 answers of its destination await their handlers, and calls that waited for that did not count.
At 15,000 a second, those answers are only 140 ms of work, and admission begins to act at 250. So the rest of the backlog grew unseen. A quieter group's answers wait long enough to show it.

**Fix.** Calls that wait for late handlers count as waiting for the loop.

The test machine gave one group about 10,000 orders a second, so both builds had room for 512 answers. The load climbed past the capacity in steps. One run of each:

| | Before | After |
|---|---|---|
| The longest that a committed slot waited | 2,313 ms | 507 ms |
| The most that calls' waits showed admission | 321 ms | 492 ms |
| Effects that were put behind newer ones | 5,266 | 0 |
| The most orders admitted and not settled | 33,700 | 13,100 |
| Dispatch at p99, over the whole run | 1,663 ms | 1,012 ms |

The run before also met a faster host in its last third, so their goodput cannot be compared. Three runs that reached an overload while still cold did not show the fault, since an overloaded loop acts at 25 ms.
The 12 s were not reproduced. They are probably effects that were put behind newer ones.

**Test.** `StraightPathTest.theWaitOfSlotsThatAnswersHoldBackShowsHowFarTheLoopIsBehind`, and mistake 90b.
