# The checker of cancellations dated a lent call too late

Status: fixed.

**Found by** simulator seeds 363703615299 and 363703617072, which failed with "no call starts after its cancellation". The product kept its promise.

A primary starts a fenced call, counts it as in flight, and may lend it to a helper loop. `TrueWithdrawals` dated the call by when that loop sent it, which was 434 ms and 72 ms later in these seeds.
The cancellation committed in between. A call in flight is not withdrawn: its answer decides, as for one that waits for a connection.

`GroupCalls` now tells its own loop's sender of each loan, which only the simulator's heeds. The checker applies the same rule at the loan, and still at the send of a call that was not lent. Both seeds run clean to their ends.

**Test.** `TrueWithdrawalsTest`.
