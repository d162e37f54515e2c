# Measuring what users run, and counts that CI can judge

Status: in force.

**Problem.** Between `e92b62ad` and `2521bc68`, two fixes made an order of a user's jar three times as dear, and nothing showed it. The lab's default was an application
on the node's class path, which skipped both the spare thread and the read-back. CI judges no time, since its machines differ.

**Decisions.**

1. The lab loads both Larkfields from jars, and its default is the plain one. The fault scenarios run that jar too.
2. `OrderCountsTest` runs four primaries in simulated time, and compares an order's allocated bytes, logged bytes, reads of the store and reads from another thread
   with the counts of the last priced build. It fails in both directions, so a gain is recorded before a later change can spend it.
3. `testing/ablate` lets settings take turns within one run.

| Option for the counts | Verdict |
|---|---|
| Read them from real nodes under load | Not built. A turn allocates whether or not it has orders, so the count for an order follows the machine's speed. |
| Simulated time, with the optimizing compiler | Not built. Escape analysis removes allocations only once a method is compiled, which is a matter of timing. |
| **Simulated time, first compiler only** | 12 s. It leaves out HTTP, TLS and the store, which only the headline benchmark covers. |

| Option for the settings | Verdict |
|---|---|
| A class of knobs in the product, served over a socket | The experiment's form: 111 lines in `base`, which every experiment had to edit. |
| **Any static field, set by reflection through the lab's fault file** | Nothing in the product. An experiment adds a field, and removes it with the losing side. |

**What failed.** The two cost tools were single source files outside the build, and the split of the engine broke both without a sign. They now compile with the lab.

## HTTP, a backup and the store

`OrderCountsTest` also gives the same entries to a stand-in for a backup, which reads each from a prepare and checkpoints it into a real store. It pins the bytes that are sent, allocated and written.
The replica and the shared log are left out, since they need threads and real time. `HttpCountsTest` puts limits on what each end of a call allocates over TLS.
