# A second destination's lease let a restored receiver act twice

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Two destinations were one service. It came back from a backup that lacked five reservations, while their repeats waited at a proxy.
The one destination halted, the other renewed its lease, and all five bookings were made again.

**Cause.** A receiver keeps one lease for each group, and let it cover any call that showed a lease, even one from before its restart. The sender checks for a
restore for each destination, and can hold a call back only by its lease.

**Fix.** A new effect whose own lease is on another clock gets `lease-expired`. A lease on the new clock comes only after that destination's check. Both
libraries, `receiver.py`, the protocol and `check-receiver` have the rule.

**Cost.** Calls that wait across a receiver's restart are sent once more. A receiver written from the earlier protocol needs the same change.

**Test.** `ReceiverContract.aRenewalCoversNoCallWhoseLeaseIsFromBeforeARestart`.
