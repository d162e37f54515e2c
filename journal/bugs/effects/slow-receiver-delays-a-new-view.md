# A receiver that is slow and then hangs delays a new view

Status: fixed.

Fixed.

**Found by.** A model, testing from outside.

**How it showed.** A fenced receiver took 2.2 s for each fence, and then hung. After a planned stop, its group answered no query for 17 s.

**Cause.** Slow renewals had raised the lease to 16 s, and a new primary that cannot fence waits for the lease to end.
A restored cluster [waits in the same way](../../measurements/checks/checking-restores-and-deploys.md#a-restored-group-waits-for-the-old-lease), since its hold stops the fence.

**Why the wait cannot go.** The new primary cannot tell two runs apart: in one the receiver hangs, and in the other it is only
cut off from the new primary, and takes the old one's calls until the lease ends. Any answer from the new view in the second run breaks the
promise that an old view's effects are rejected. A shorter lease would bound the wait, but a receiver whose replies take longer than the
lease would then never get an effect. Counting the lease from the receiver's reply, and not from the request, does not avoid that: the reading is as old as the
fence's delay after it was taken, and the next call is as late as its own delay before it is checked. So the wait cannot be less than the receiver's latency, whatever that is.
Only the factor, four to eight, could be lower.

**Fix.** That leaves a choice of who waits, and the long lease chose everybody: one slow service stopped a group's commands and queries. The lease is now at most 2.5 s, so a view or a restored group
waits at most 2.8 s, and a receiver that is slower than that takes no effect until it recovers. Its last error says how long the renewal took.

| Longest lease | Longest wait for a view | A receiver whose replies take 2.2 s |
|---|---|---|
| 32 s | 35.6 s | Gets its effects |
| 2.5 s, usable for seven eighths of that from the *request* for the clock | 2.8 s | Would get none; not built |
| **2.5 s, usable for as long from the *grant*** | 2.8 s | Gets its effects |

The sender's estimate only saves calls, since the receiver checks each one. So it may be hopeful: a receiver that is slow to sync reads its clock last, and has lost none of its lease.
A wrong hope costs one round of refused calls for each renewal. A lease of 32 s in an older log is still waited for, once.

**Tests.** `LeaseTest`: `aReceiverThatWasSlowAndThenHangsDelaysNoQueryForLong`, and the three after it.
