# A call leaves only when this log is in the storage that the log names

Status: partly replaced by [One history holds one log](one-history-one-log.md).

**Problem.** The gate trusted the archive's ID and an op. A [copy](../../bugs/restore/node-on-a-copy-splits-the-archive.md) shares the first, and a [fork](../../bugs/restore/accepted-fork-passes-for-complete.md) the second. All else was in a process's memory, so [a restart](../../bugs/restore/restarted-nodes-hide-the-archives-lost-end.md) forgot it. Seven scripts made a call act twice in these ways.

**Decision.** The group's attachment also holds the archive's origin, bounds on its end, and the names of ended detachments. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do the new parts go? | After the attachment's old bytes. Level 7 ignores them, and drops them when it changes the mode, which is right. | Fields of their own, which such a primary would leave stale. |
| How is a volume's clone told? | Each process stores a random token, and a majority must have found it. | A majority's fingerprint, which a clone shares. A segment's number, which the original may have from an earlier boot. |
| How is a lost end told from an outage? | A primary that loses the archive logs how far calls have left. With no such entry, the next assumes the whole log. | Logging the archived op each second, which was built first and [missed the last second](../../bugs/restore/archives-lost-last-second-passes-for-complete.md). Calling the archive incomplete whenever restarted nodes find a gap. It needs no entry, but an outage would then cost a restore its exactness. |
| How is a fork seen in a trimmed log? | The log says from which op on nothing was uploaded. | Comparing with the logged archived op. That lags, so an ordinary crash and outage would look like a fork. |
| How does an accepted fork reach the archive? | Empty entries, until the new log is the longer. | Archiving it at once. Marks, searches and pruning assume that ops never fall. |
| What if a restore dies during a drain? | The drain lapses after 30 s. | A logged drain, which would leave a sound cluster refusing commands. |
| What if an old node cannot be drained? | The restore goes on, and names the groups. | Refusing, which would block the restore in the very disasters that it is for. |

**Costs.** A move to other storage needs a detach and an attach. After a start, a node's calls wait for its peers to find its token, by estimate under a second. A group logs two entries for each outage. A webhook's answer takes one upload longer, and is 503 while an attached archive fails.

**A wrong guess.** One archive was thought to have one origin. That [stopped calls](../../bugs/restore/chown-or-second-port-stops-calls.md) after a `chown`, and at a second port.
