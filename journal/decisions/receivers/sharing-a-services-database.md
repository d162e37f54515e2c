# Sharing a service's database

Status: in force.

`JdbcReceiver` borrows the service's connections and threads. Version 1.0.0 spoiled the first and could
take all of the second, and it now has to keep leases too. The figures are from a model's runs on
PostgreSQL 15, on a shared 32-core machine under a load average near 40.

## Leaving a connection as it was

It turned auto-commit off and set READ COMMITTED on the session, and put neither back. On a pool that
resets nothing, the service's next insert reported success and was never committed. Through PgBouncer,
other clients went from SERIALIZABLE to READ COMMITTED.

- **Save and restore both through JDBC.** Rejected: behind PgBouncer each of those statements may
  reach another server session, so the restore would miss.
- **Set everything for the transaction only,** and restore just auto-commit, which is the driver's own
  state. Chosen.

Restoring auto-commit has a trap: turning it on commits the open transaction. So the rollback comes
first on every path, and a connection that cannot roll back is aborted. The old code also skipped the
rollback for an undeclared checked exception, which Kotlin can throw.

## Bounding the waits

A repeat of a blocked effect waited for that effect's row for ever, a fence waited for the group's lock,
and the group's calls queued behind the fence.

| Option | Verdict |
|---|---|
| Never wait | Rejected. Every take-over under traffic would begin with a 503 and a back-off. |
| One fixed `lock_timeout` | Not enough. Forty repeats at 2 s each would hold seven threads for 12 s, and again with each further burst. |
| Take the group's lock only to commit, and roll back if the fence has risen | A blocked action would not even delay its own group's fence. But each view change would throw away running actions, where the manual promises that a fence waits for them. |
| 2 s, then 50 ms until no wait has run out for 30 s | Chosen. |

The measurement had eight threads, one blocked action, and 40 repeats of it queued before another group's fence.

| | The other group's fence was answered after |
|---|---|
| 1.0.0 | no answer in 10 s |
| Now, first burst | 2.2 to 2.3 s |
| Now, second burst | 0.3 s |

The action gets the session's own `lock_timeout` back. A bound of ours would fail actions that
worked before, and the receiver cannot know how long the service's locks are held.

## Leases

- **The clock** is the server's, since all processes can read it. Its identity is the server's start
  time, so a restart or a promoted replica ends every lease. PostgreSQL has no monotonic clock; a step
  back lengthens a lease, and cannot repeat an action.
- **Renewals are kept in a table.** A load balancer sends a renewal to one process, so a lease in memory
  would not cover the calls queued at the others. A column of `semel_fence` would cost a sync for each
  renewal, so the table is separate and unlogged. The format number stays 1, and old processes can run
  beside new ones.
- **A renewal commits by itself,** and only if it is later than the stored lease. In the effect's own
  transaction it would lock the group's row for the length of the action.
- A first draft found the lease by joining it to the fence's row. View 0 has no such row, so its lease
  would have been stored again without end. The query now takes the call's view.

An effect costs one more round trip than before, to give back `lock_timeout`. With eight threads, an
empty action and no lease, 1.0.0 ran 1,508 and 2,011 effects a second and this version 1,732 and 1,449,
which that machine could not tell apart. A call that brings a later lease costs five more round trips.

## Two more faults

- The driver fetches a whole result, so a page of `taken` could load 10,000 outcomes of 64 KiB in order
  to return four. The query now bounds the bytes.
- An effect that is given up while its action runs commits a row inside a closed range. Every query now
  looks at the closed ranges before such a row, and the next `closed` deletes it.
