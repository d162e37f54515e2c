# A stalled drain, on one machine

Status: latest.

On five machines at 80,000 orders a second, release 1.0.0 never finished the drain after a payment outage of three
minutes: 9.9 million effects stayed open. Larkfield's outcome handler needs two stored rows. It waited for each at the
end of one queue, and a fetched row stayed in memory for only 1 to 3 s. Once the queue was longer than that, the first
row was gone when the second came. The `outage` scenario could not see this, because notifications have no handler.

## Making it small

The stall needs a queue of reads that takes longer than a row is kept. It does not need millions of effects.

| Option | |
|---|---|
| The same outage on one machine | Not run. It needed 12 GB heaps to get past the collector, and 14 million open effects. |
| Few groups or small heaps alone | Not run. A node drains at most 30,000 effects a second, and had read 140,000 rows a second from the page cache, so no queue should form on an idle machine. |
| **One group, and 1 ms for each stored row** | Chosen, as the `cold-drain` scenario. A group then reads under 4,000 rows a second, and 60,000 answers make a queue of 15 s or more. Only the lab slows the reads; the engine and its limits are as shipped. |

    bin/larkfield chaos --scenario cold-drain --seed 1

For 1.0.0, first give that release the scenario, which changes only `lab`:

    git checkout b2a142f && git cherry-pick -n eff2ac9
    git checkout 8455b68 -- lab/src/main/java/dev/semel/lab/chaos/ColdDrain.java

## Results

One 32-core virtual machine, with other work that kept its load average between 35 and 90, so the times are rough.
The new code bounds the answers that wait for a handler, and a handler keeps the rows that it has fetched.
The scenario stops timing when under a tenth of the backlog is left, or when it has not fallen by a tenth in 120 s.

| Code | Charges waiting | Left | After | Rows read | Reads for each charge closed |
|---|---|---|---|---|---|
| 1.0.0 | 61,886 | **59,715** | 120 s | 244,637 | 113 |
| 1.0.0, again | 62,484 | **58,018** | 121 s | 333,320 | 75 |
| New code | 62,604 | 5,168 | 47 s | 125,130 | 2.2 |
| New code, again | 61,476 | 5,775 | 38 s | 119,547 | 2.1 |
| 1.0.0, `--short` | 20,771 | 8 | 106 s | 203,740 | 9.8 |
| New code, `--short` | 20,372 | 1,000 | 18 s | 31,194 | 1.6 |

Every audit was clean: 1.0.0 drains once the scenario makes reads fast again. In its two full runs it also refused
22 and 23% of all requests. In the fourth row's run none was refused, but a request waited up to 5.2 s in the drain,
behind the handlers' reads.

## Wrong guesses

**A limit on reads for each charge that waited.** The stalled run stayed below eight, since slow reads also limit how
many can be wasted. The claim now counts reads for each charge that closed.

**5,000 charges for the short run.** 1.0.0 drained them in 6 s, as fast as the new code. With 20,000 it fails the claim
on reads, though narrowly: 9.8 against 8.
