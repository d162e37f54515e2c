# A node with no majority took over a second to refuse

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** One check saw 1.7 s, in a run in which a heap was exhausted. On real processes under 14 splits, the slowest of 834 refusals took
1.01 s, and the slowest were all sent just as a split began.

**Cause.** Two waits added up. A primary held a read until it noticed the split, for 300 to 700 ms, and then answered "not the primary". Its node then
searched for the primary for a fresh 700 ms.

**Fix.** The time for which the node held the request counts toward that search, which keeps at least 200 ms.

**What is left.** A node that is short of processor time is still late, as the promise says.

**Cost.** A request that a primary has held for 500 ms has 200 ms to find its successor, where it had 700, before the client is told to retry.

**Test.** `PromptRefusalTest`. Under the same splits, the slowest of 601 refusals now took 0.73 s.
