# Journal

One page for each decision, measurement and bug: the problem, the options with their numbers, and what failed. A page's figures and class names are
from when it was written. [Performance](../docs/performance.md) has the current figures.

## Read these first

| About | Pages |
|---|---|
| The design | [Why chronon is slow, and what Semel does instead](decisions/design/why-chronon-is-slow.md); [How a view change meets effects in flight](decisions/design/view-changes-and-effects.md); [Entries that a backup does not unpack](decisions/design/blocks-in-entries.md); [One format for many features](decisions/design/one-format.md) |
| Replication | [Noticing a dead primary without election storms](decisions/replication/failure-detection.md); [Old, damaged and empty disks](decisions/replication/old-and-empty-disks.md) |
| Outside calls | [A fence with no gap, and a receiver that notices its restore](decisions/receivers/fence-lease.md); [An outcome is the service's own verdict](decisions/effects/true-outcomes.md); [A limit treats all calls alike](decisions/effects/all-calls-alike.md) |
| Storage | [The shared log](decisions/storage/shared-log.md); [A store that keeps blocks as they are](decisions/storage/block-store.md); [One index by due time](decisions/effects/due-index.md) |
| Restores | [The archive, and why effects wait for it](decisions/restore/archive.md); [Keys that name actions](decisions/restore/action-keys.md) |
| Applications | [A closed set of types, and no lossy write](decisions/values/closed-set-of-types.md); [Replacing a stuck loop's thread](decisions/applications/replacing-a-stuck-thread.md) |
| Load | [Admit as fast as owed work is done](decisions/load/admission-by-payment.md); [A loop for replication](decisions/load/a-loop-for-replication.md); [One probe, and no estimate of capacity](decisions/cluster/one-probe.md); [What the peak costs at level 7, and what limits the held rate](measurements/speed/the-peak-at-level-7.md) |
| Evidence | [A simulator that can fail](decisions/testing/simulator.md); [Measuring against Aeron Cluster and PostgreSQL](measurements/speed/peers.md) |

## Every page

| Index | Statuses |
|---|---|
| [Decisions](decisions/README.md) | `in force`; `partly replaced` or `replaced`, with the page that took its place; `rejected` |
| [Measurements](measurements/README.md) | `latest` of its kind; `superseded`, with the later page |
| [Bugs](bugs/README.md) | `open`, and so a [known issue](../docs/known-issues.md); `accepted` as a limit; `fixed`; `obsolete`, since the mechanism that had the bug is gone |

## Adding a page

Put it at `KIND/AREA/NAME.md`. Begin with its title, an empty line, and a line such as `Status: fixed.`
Run `bin/index-journal.py` after adding a page, or changing a title or a status. `bin/lint` checks the indexes and the links.
