# A call leaves only when this log is in the storage that the log names

Status: in force.

**Problem.** The gate trusted the archive's ID and an op. A [copy](../../bugs/restore/node-on-a-copy-splits-the-archive.md) shares the first, and a [fork](../../bugs/restore/accepted-fork-passes-for-complete.md) the second. All else was in a process's memory, so [a restart](../../bugs/restore/restarted-nodes-hide-the-archives-lost-end.md) forgot it. Seven scripts made a call act twice in these ways.

**Decision.** The group's attachment also holds the archive's origin, bounds on its end, and the names of ended detachments. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do the new parts go? | After the attachment's old bytes. Level 7 ignores them, and drops them when it changes the mode, which is right. | Fields of their own, which such a primary would leave stale. |
| How is a volume's clone told? | Each process stores a random token, and a majority must have found it. | A majority's fingerprint, which a clone shares. A segment's number, which the original may have from an earlier boot. |
| How is a lost end told from an outage? | The archived op is logged. | Calling the archive incomplete whenever restarted nodes find a gap. It needs no entry, but an outage would then cost a restore its exactness. |
| How is a fork seen in a trimmed log? | The log says from which op on nothing was uploaded. | Comparing with the logged archived op. That lags, so an ordinary crash and outage would look like a fork. |
| How does an accepted fork reach the archive? | Empty entries, until the new log is the longer. | Archiving it at once. Marks, searches and pruning assume that ops never fall. |
| What if a restore dies during a drain? | The drain lapses after 30 s. | A logged drain, which would leave a sound cluster refusing commands. |
| What if an old node cannot be drained? | The restore goes on, and names the groups. | Refusing, which would block the restore in the very disasters that it is for. |

**Open bugs.** The logged op lags by about a second. If all nodes stop and the archive [loses only that second](../../bugs/restore/archives-lost-last-second-passes-for-complete.md), it counts as complete until they have uploaded it again. An old node that cannot reach the archive [forgets at its next start](../../bugs/restore/restarted-node-forgets-its-shut-out.md) that it was shut out. A group of level 7 [cannot know the names](../../bugs/restore/detachment-name-of-level-7-is-taken-again.md) of its earlier detachments.

**Costs.** A move or a `chown` needs a detach and an attach. After a start, a node's calls wait for its peers to find its token, by estimate under a second. An attached group that has work logs about 40 bytes a second more, and one more entry and upload after each burst. A webhook's answer takes one upload longer, and is 503 while an attached archive fails.

**Two costs that a model found from outside, and that stay.** A `chown -R` that changes nothing gives a folder a new origin, and nodes that reach one bucket by different ports have different origins. Both stop calls, where build e93facdb went on. A stale copy looks the same in each case, and there calls acted twice, which is worse. The changelog has both steps. After the `chown`, the advice of `semel status` is misleading, and has not been mended.
