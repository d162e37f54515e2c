# Only the bucket's own proof counts

Status: in force.

**Problem.** [A gateway's 200](../../bugs/restore/gateways-200-passes-for-the-buckets.md) let 4 of 111 charges leave unarchived, and halted nodes. A page that reads as a damaged object is worse still, since nodes delete a damaged end.

| Option | Verdict |
|---|---|
| Demand an `ETag` | Web servers tag their maintenance pages too. |
| Demand `x-amz-request-id` | It is no part of what a compatible store must send. |
| Demand that the `ETag` be the contents' MD5 | A bucket that encrypts with a key of its own gives other tags. |
| Read every write back | It adds a round trip to each call's wait, on every store. |
| Take the cheap proof where there is one, and otherwise look at the contents | Chosen. |

**Choice.** A success with no proof is a failure of the archive, which is tried again.

| Request | Proof |
|---|---|
| Write | Its `ETag` is the contents' MD5, or the object is then read back whole. |
| Read | The reply has a bucket's marks, or the object passes its checksum. |
| Whether an object exists, and its time | The reply has those marks, or the object is then read. |
| Listing | It has `IsTruncated` or `Name`. |
| Deletion | 204, or those marks. |

The marks are a type that is not HTML, and either an `ETag` with the shape of an MD5 or a request ID.

**Costs.** None on a store whose tags are MD5s, as SeaweedFS's are. On one that gives other tags, each write takes one more request and is downloaded once, so calls wait a round trip longer. That has not been measured.

**What it does not cover.** A 404 to HEAD has no body, so a gateway's looks like the bucket's. It fails every read and listing beside it. A gateway that computes the MD5 of a write and drops it cannot be told from a bucket that has lost the object.
