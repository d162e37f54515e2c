# Nodes answered each other's notes of a loss without end

Status: fixed.

**Found by** seed 458673954158, in which the archive's storage is put back under a running cluster. Ten seconds later the archive still counted as incomplete. Nothing was lost or doubled, but effects waited for up to a second at a time.

**Cause.** [A note of a loss](../../decisions/restore/witnesses-of-the-archive.md) changes the archive's fingerprint. A node that had just stored a segment on top of a checkpoint, or of another node's segment, then took it back.
Since it would use that number again, it had to write a note too. With three primaries bridging gaps by checkpoints, each note caused another: 30 in ten seconds, with no sign of an end.

| Option | |
|---|---|
| Take the segment back with no note | A peer may have read it already, and would not learn that its number now means something else |
| Compare the predecessors by content | No note would be needed, but it changes what counts as confirmed, on which every effect waits |
| **Compare the fingerprint before the write as well** | A node that is out of date then opens its stream again with nothing to take back, as it does after its check every 2 s |

Only a note that falls within one upload can still cause another. In that seed, each of three losses now ends with 7 or 8 notes, in about 2 s.
It costs two more requests for a segment that goes on from another's object, which is one after each fail-over or gap.

**Test.** `ArchiveScriptsTest`. Without the fix, each of its five notes causes another.
