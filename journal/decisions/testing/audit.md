# An audit that follows the run

Status: in force.

A 30-minute run at peak makes 900 million calls. At 38 bytes a ledger line that is 34 GB, more than a
test machine's disk, and an audit that began after the load would take minutes more. It must also
check linearizability on a key that places 2,000 orders a second.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| When | Sort files after the run; follow the streams | Follow. Checked segments are deleted, and the verdict comes about 3 s after the read-back. It cost 0.17 cores at 20,000 orders a second. |
| Order of records | Merge all streams by time; gather by order | Gather. A merge stalls on a service that is down, and trusts clocks. Times are compared only within one order, with the measured clock error as slack. |
| Linearizability | A search, as for registers; make the order visible | Every answer shows the customer's count of commands, which leaves one possible order. The check is one pass with 12 bytes a customer. A key belongs to one load thread, so real-time order needs no clock. |
| Late duplicates | Keep every order; drop finished ones | Drop. An order number is a bijective mix of (load thread, sequence), so a call for a dropped order is told from a call for none, and both fail. |
| Read-back | During the load; after it | After. A read for every order would add 80% to the requests being measured. The price: an order whose retention ends before the load does is read only if one of the workload's reads picks it. |
| Figures | From the load's own histograms; from the records | From the records, so several load machines need no merging of their own, and no figure exists without an audit. |

Only the chosen column was built; the others were ruled out on the arithmetic above.

An order that was cancelled while both approvals were in flight cannot be dropped early. Its courier
may or may not have been decided on, and that call may arrive after the refund. Those orders, under
1%, are kept to the end.

## Wrong guesses

**A flat 50 ms in transit.** A call must not be accepted if it was *sent* after a client saw a newer
view, but a ledger shows only when it *arrived*. The first run at 20,000 orders a second, on a machine
with a load average of 45, failed on one call that arrived 292 ms after the client saw the view, and
before the new primary's fence. Calls were taking up to 2 s (p99) in that run, so the arrival proved
nothing. A send time from the node would be the cluster's word about itself. The audit now allows the
p99 dispatch of the second before, if that is above 50 ms, and reports how often it needed to. That is
weaker under congestion. The rule against the view that a service has stored is exact and unchanged.

At first a backlog at one service so excused a late call at any. The allowance is now also capped by the
slowest call that the late call's own service took in that second. The service with the backlog is still
judged loosely while it drains: from outside, time in the outbox looks like time on the wire. A flat 50 ms
would fail correct runs, because P4 puts no bound on a fence that is itself late.

Leases have since put that bound in place, so both allowances and the excuse for a service that was cut off are gone.
The audit compares the time of each decision with the time at which a client saw the view, whenever the call was sent.

**Its first catch was the lab's own.** The stock service logged an item's price as the order's total,
and 3,837 of 4,000 orders were reported as invented.

## Twenty-four million open orders

A payment outage of five minutes at peak left 24 million orders open. Each kept its records as objects, the audit filled a heap of 10 GB, and the run had no verdict.

An order now keeps only what its rules need. A call's customer and amount are compared on arrival, and its time and delay go into one long. A call that is read before its
order's placement waits in a list. Orders lie in blocks of 32 sequences, and those that are owed a call are counted as they change, where each step of the drain scanned them all.

In `AuditCost`, 24 million open orders take **107 bytes each**, and the outage and its drain pass in a heap of 5 GB, with two full collections of at most 6 s. Rows in
arrays of longs would spare the collector, and a spill would spare the memory. Neither was needed, and both would hide the rules behind offsets.

The old and the new checks were run on 60,000 random histories, half of them with faults, each in two orders of reading. Every verdict agreed. In the order of reading whose figures were
compared, so did the number of violations, the settled seconds and the mean dispatch. In 172 a repeated call for an order that was never placed, or was refused, now counts as invented where it was a duplicate.
