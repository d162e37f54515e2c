# A name that a listing lacks proves nothing

Status: in force.

## The problem

Some S3-compatible stores serve a new object at once, and list it later. Against a mock of one, a node noted losses that never happened, reopened its stream at the listed end, and deleted the next segment, which it had confirmed. A steady lag of 0.5 to 8 s led to a deletion in 4 of 10 runs. A second mock cut its listings short and gave no continuation token. The SDK's pager took that for the end, and effects then waited for good.

## The rule

Only a request for an object shows that it is absent. A node deletes only by expiry, or what it has just written.

| Conclusion | Who drew it | Now |
|---|---|---|
| A series ends here | Every reader and writer of streams, checkpoints and manifests | `Series.lastBefore` asks past the listed end, in doubling steps: one HEAD if the listing is current, about 20 if it lacks a thousand |
| A segment or part is lost | The audit, and a checkpoint's upload | Each unlisted name is asked for |
| These are all streams, notes, origins or histories | Seal, restore, verify, import, the fingerprint | `NameIndex` says what to ask for |
| A jar, token or plan is absent | Deployments, the sharing check, the line of histories | Asked for by name |
| This is all that has expired | Pruning | The next pruning gets the rest |
| A page with no token is the last | `BucketStore` | The listing fails |

## Options for names that cannot be guessed

The first guess was that a HEAD for each missing name would do. But a note's name is random, and a missed note lets a restore take an incomplete archive for complete. A missed stream escapes the seal.

| Option | Verdict |
|---|---|
| Refuse a store that does not list a probe at once | A store that lags only under load passes the probe. |
| Write a probe, and wait until it is listed | It assumes that listings catch up in order, and `verify` and drills may not write. |
| Number the notes | Storage that is put back would use a number again, and the fingerprint would not change. |
| Go on from the last name of a cut listing | A server that omits tokens may ignore `start-after` too. |
| **A series whose latest object names them all** | Chosen. About 60 lines, and four more requests for each listing of notes or streams. Level 11 ignores it. |

An idle node of three, with one group, made 2.9 requests a second before all this, and 4.9 after.

## Attacks

- *A crash between the index and the object, or a history that was deleted by hand.* An indexed name counts only if its object answers.
- *A damaged index stops every node.* It reads as the version before.
- *A stream's first segment is pruned before any listing has the stream.* The guess was that this takes a lag of one retention. Seed 770553554713 showed otherwise within 78 seeds: a segment that no checkpoint needs is pruned at once, and the search then had nothing to start from. So pruning keeps the last listed object.
- *A listing drops a young name that it had shown,* as one that is served by several replicas may. So a stream's search also starts from the manifest's first segment. That costs four requests, and only opening, pruning and commands search streams. Checkpoints and manifests are pruned only when what is kept is old, and [backup.md](../../../docs/backup.md) requires that such names stay listed.
- *Storage is put back, and the write that lands beyond the hole is unlisted.* The search stopped at the hole, so the node left that segment, and a restore was refused once it was listed (`Disasters`, seed 5200000813). The first guess blamed the attack above. A node now asks for its own write by name.
- *The node crashes before it can.* That was missed, and [a restore lost commands](../../bugs/restore/stray-segment-hides-the-end.md).
- *An object is lost while it and its successors are unlisted.* The search may stop at the hole. The nodes that relied on those objects still ask for them by name, and note the loss. Until they have, a restore may be refused.
- *A listing still shows a deleted name.* Reading it fails, and the work is repeated. That is a wait.
- *A node of level 11 writes a note during a roll.* It is not indexed, and is found once it is listed, as before.

One deletion is neither expiry nor a node's own write: a stream's last segment that fails its checksum twice. No release could read it, and no listing decides it.

## Tests

`LaggingListingTest` has listings that lack everything. In half of the simulator's runs with an archive, each object is listed up to 8 s late, out of order, for nodes and for restores. `NoFalseLoss` checks the audits. Seed 3 catches the planted mistake `62c`. Under `62d` a node retries its manifest for ever within one simulated instant, so seeds hang, and a script catches it.
