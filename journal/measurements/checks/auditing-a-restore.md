# Auditing a restore from outside

Status: latest.

**Problem.** A restore may lose acknowledged commands of the last unarchived moment, and may leave at-most-once effects unknown. The lab's audit calls both a failure.
It had to allow exactly those, and nothing else.

| Option | Why not |
|---|---|
| Excuse whatever happened in the last second | It would excuse the very doubles that a broken gate causes |
| Take a retry's different answer to mean that the command was lost | A kept command that wrongly runs again looks the same |
| Ask the archive where each group ends | The audit would believe the system that it judges |
| **Read each customer's version before any retry** | Chosen. A customer is a counter, so the commands above that version are exactly the lost ones. |

A lost command must have caused no call. That rule matters even with no duplicate, since a keyed provider hides the retry's second charge.
Unknown effects get no excuse either: the script looks each up at the service and resolves or repeats it, and the audit then demands exactly once.

## What the first version missed

It passed at once, and was too weak in two ways.

- **A folder lags by only 9 to 21 ms,** so at 100 orders a second one command was lost. Each node's writes now take 50 to 250 ms, and 16 to 37 are.
- **Nearly every unknown effect had acted,** since a call on loopback arrives at once. A planted loss of those that had not went unnoticed, with 63 and 0. Calls now take 100 ms to leave their node.

The script also required `release --all` to succeed at its first run. On starved cores a forwarder once gave up on four groups, and the command said so. The script now runs it again, as an operator would.

## Planted faults

Each is one short run on real processes, with seed 1. `RestoreAuditTest` plants the same kinds in made-up records.

| Planted | The audit found |
|---|---|
| Calls leave once they are committed, and do not wait for the archive | 82 duplicates, 47 lost and 3 invented |
| A new primary sends again the at-most-once calls that its predecessor may have made | 71 duplicates |
| Unknown effects that had not acted are closed | 15 lost |

## Runs

These were short runs with small JVMs. Nodes, services, load and other work shared four cores, so the times are mostly those of starting ten JVMs. Every audit was clean, as was that of one run with SeaweedFS.

| Orders a second | The archive's writes | Retried | Lost | Over | Unknown: acted, not | Served after |
|---|---|---|---|---|---|---|
| 600 | Not slowed | 5,529 | 6 | 9 ms | 98, 0 | 16 s |
| 1,000 | Not slowed | 8,810 | 16 | 21 ms | 187, 0 | 16 s |
| 100 | Slowed | 911 | 37 | 465 ms | 136, 28 | 60 s, with a fifth of a core for each node |
| 2,000 | Slowed | 18,485 | 825 | 780 ms | 1,840, 631 | 20 s |
