# A disk's hiccup moves every group of a busy node

Status: open. It costs time, and no answer.

**How it showed.** In the row `week` of `testing/machines`, nodes gave away all their groups for a slow disk three times in 72 s: 11, 13 and 27 groups. The last two times only three nodes were up, so two led everything for 30 and 15 s. Orders that settled fell from about 20,000 a second to 13,000, in a cluster that was [already beyond its room for key maps](beyond-the-room-for-maps.md).

**Cause.** It is inferred, as the run had no trace. A disk counts as stuck at once if a sync and a primary's read have both waited for 80 ms, and no peer's sync is late. The first time, the node made 16 reads a second and its writes dipped by a sixth, so load was not the cause: its virtual disk most likely stalled. The other times it had a queue of reads. A read's wait includes that queue, so one late sync is then enough.

| Option | Why it was not built |
|---|---|
| Count only a read that makes no progress | A disk that is slow but moving would lose its groups after about a second, and not 80 ms |
| Stay while most peers are full | So would a stuck one, at the peak |
| Stay while the peers lack room for the maps | The same, for a disk that is truly stuck. A node cannot tell the two apart until it has waited. |

What made the moves so dear is mended instead: a new primary without room for maps now gets a filter. A node that has moved its groups rests for 15 s or more before it gets any back.
