# Two checks of the simulator accused correct runs

Status: fixed.

Both seeds fail at b3d71c79, and are clean there with only the check changed.

| Seed | Check | What happened | The check now |
|---|---|---|---|
| 9006422 | `TrueFeed` | One entry renewed a record and expired its bucket. The feed reports no expiry, so it gave the write, and the image after that entry had no such record. | Allows exactly the value that this entry wrote, if this entry's watermark expires its bucket. |
| 8013000 | `ArchivedFirst` | A woken primary reported effects whose closing was archived. An operator's detachment had just made the archive incomplete. | Allows an incomplete archive while the group's committed mode is `DETACHING`. The archive must still cover what leaves. |

**Tests.** `TrueFeedTest` and `ArchivedFirstTest.aDetachmentThatIsUnderWayExplainsAnIncompleteArchiveButNoMissingEntry` play each situation, and show that its neighbours are still rejected.
