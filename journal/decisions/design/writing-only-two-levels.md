# Writing only the last release's level, and the next

Status: in force.

**The problem.** A node could share a cluster with six earlier feature levels. Their mixed forms had doubled charges, and each of the nine new rules would have needed a form for each.

**Decision.** A release rolls only from the one before it. Older ones stop all nodes once, and a group's first primary raises it to level 11. Every reader of stored data stays.

| Trap | Answer |
|---|---|
| Levels 6 to 11 speak one protocol, so the handshake cannot refuse them | A node ignores a heartbeat that names an older level, and admits no other frame of replication without one. It joins no such cluster, and so halts nobody. No test runs that against an older build. |
| Timers' keys changed at level 7, and only an offered level noted that | A primary notes it when it inherits a lower level |
| A restore's first entries raised the level before any primary had seen it | They raise it only to 6 |
| Three tests wrote level 6, which this build cannot | Build `b3d71c79` wrote their logs once, for `FrozenTimersTest`. Two of its three cases fail without the primary's note. |

Five tests of mixed clusters went, with their branches. The scenario `upgrade` now rolls real nodes from the previous release under load in every run of CI.
