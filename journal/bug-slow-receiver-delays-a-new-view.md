# A receiver that is slow and then hangs delays a new view

Open.

**Found by.** A model, testing from outside.

**How it showed.** A fenced receiver took 2.2 s for each fence, and then hung. After a planned stop, its group answered no query for 17 s.

**Cause.** Slow renewals had raised the lease to 16 s, and a new primary that cannot fence waits for the lease to end.
A restored cluster [waits in the same way](checking-restores-and-deploys.md#a-restored-group-waits-for-the-old-lease), since its hold stops the fence.

**Tried and failed.** No change was kept. The new primary cannot tell two runs apart: in one the receiver hangs, and in the other it is only
cut off from the new primary, and takes the old one's calls until the lease ends. Any answer from the new view in the second run breaks the
promise that an old view's effects are rejected. A shorter lease would bound the wait, but a receiver whose replies take longer than the
lease would then never get an effect. Counting the lease from the receiver's reply, and not from the request, does not avoid that: the reading is as old as the
fence's delay after it was taken, and the next call is as late as its own delay before it is checked. So the wait cannot be less than the receiver's latency, whatever that is.
Only the factor, four to eight, could be lower.

**Test.** `LeaseTest.aReceiverThatWasSlowAndThenHangsDelaysNoQueryForLong`, which is expected to fail.
