# Stalls under peak load whose cause is not known

Open.

**Found by.** Models, measuring on several machines.

**How it showed.** A hot group was silent for 9 s. One run had 69 false view changes, and another 199,057 calls that met expired leases. One CI run
had a view change that nothing explains. The logs of the last were not kept.

**Cause.** Not known. Reading the code gives two ways to such a stall. A node that is silent for 300 ms, or 1.4 s when it is starved, is taken for
down; the false view changes came while one machine's use of its processors dipped. And a lease doubles up to 32 s while a receiver answers slowly, so
a new primary that cannot fence that receiver serves nothing for as long. The wait of 8.9 s for a lease of 8 s would fit the first stall, but nothing
shows that it was that.

**Tried and failed.** No attempt was made to repeat them, since that takes the peak load and several machines. Neither wait can simply be cut: the
first is the failure detector, and the second keeps an old view's effects out.

**Test.** None shows these stalls, and no deterministic one can until a cause is known. `LeaseTest.aLeaseGrowsUntilSlowRenewalsFitInItAndTheNextViewWaitsThatLong` shows the wait for a long lease.
