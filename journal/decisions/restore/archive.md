# The archive, and why effects wait for it

Status: in force.

**Problem.** A backup was a copy of data folders. The cluster went on acting after the copy, so a restore had to guess what had happened since. Twelve known
issues came from those guesses. No cleverness at restore time can know of a call whose entry is nowhere, so the cure must be at the writing end.

**Decision.** Each node uploads the committed entries of the groups that it leads, and a call waits until the archive restores the entries behind it.

## The layout

| Question | Chosen | Rejected, and why |
|---|---|---|
| Objects | One for all of a node's groups | One for each group: 13 times the requests with 64 groups, and 200 times with 1,024 |
| Streams | One for each node number, across boots | One for each boot: a node in a crash loop leaves thousands, and each needs a seal for ever |
| Uploads in flight | One | Several would save up to half a round trip. But a crash then leaves holes that look like damage, and a seal no longer ends the stream. |
| Finding a group's entries | Every segment has a mark for each group that its stream has carried. Marks never fall, so a binary search serves both replay and pruning. | Positions in manifests: they raced with streams that were read one after another. Marks cost about 20 bytes a group in each segment, which will matter with 1,024 groups on five nodes. |
| Checkpoints that share files | Numbered, and each shares only with the one before, so garbage is known with no clock | One pool named by contents: a pruner can delete a file that a slow uploader has just decided to share. |
| The key | The operator makes it with one command, and names it | A key that nodes make for themselves burns with them. |

A seal is a marker, and then the next number of every stream. A new stream stores an empty segment and then looks for the marker, so one of the two always sees the other.
A survivor that is cut off from the archive cannot see the seal, so a node makes no call unless it has seen the history unsealed within 5 s.

## Whether effects wait is in the group's log

The first sketch took it from each node's settings. One node started without `[backup]`, or on an unmounted folder, would then send unarchived effects while the archive still looked complete.
Now the log names the archive's identity, and only an operator's `detach` ends the wait. Fences do not wait, since a view cannot open without them and commands must survive a fail-over in an outage.

One hole cannot be closed. An archive that is out of reach cannot record a detachment, and a cluster that died looks the same as one that detached. The command says so. (Since then, [the cluster file records it](witnesses-of-the-archive.md).)

## An outage holds no log

Keeping the log for the archive would fill the disks. Entries stay in memory while they fit the budget for lagging members. Beyond that a primary goes on from what it has, and a checkpoint bridges the gap.
Turning the archive on for a running cluster is the same case. Two things were not obvious:

- Effects that waited in the queue of uncommitted ones could not be spilled, so the heap would have filled. They are spilled now, and come back without their ops, so their queue remembers which sequences still wait.
- A third party's effect is marked before it is sent. A fail-over in an outage would have made every marked one unknown, so marks are lifted once the archive fails.

At 1,000 orders a second on four shared cores, the folder was taken away for 48 s and a node was killed meanwhile. Clients' median wait was 4 ms throughout, and the longest at the kill 188 ms. No call left, 97,000 effects gathered,
none became unknown, and the audit was clean. The backlog then drained in about 10 s while the killed node caught up, which filled the cores: 4.6% of the run's requests were refused.

## Encryption

One `doFinal` of AES-GCM for each object looked like the plain choice. The JVM uses the processor's AES only after thousands of calls, so large objects never got there.
Milliseconds to store and to read 100 MB, in a new JVM and in its third round:

| | 250 KB objects, new | warm | 4 MB objects, new | warm |
|---|---|---|---|---|
| AES-GCM, and an HMAC for its key | 2,445 / 2,233 | 186 / 99 | 2,954 / 2,702 | 2,905 / 2,793 |
| AES-CTR in 2 KiB calls, with that HMAC as the tag | 271 / 222 | 171 / 190 | 274 / 192 | 202 / 189 |

The second is kept. The first is in the commit "Add the archive's stores, objects and layout".

## The bucket

SeaweedFS 4.18 honours `If-None-Match`: of three writers that race for a name, one wins. It does so with a lock that a loser retries after 2 s, and some waits passed the client's 10 s.
A first test ran 100 races of eight in turn with no retry, and timed out. It now runs 50 races of three side by side, and repeats a put as a node does. Under `strace` the server touched only loopback and its own Unix sockets.

## What the simulator found

Seed 12: a new group's first effect left once its own entry was archived, but before the entry that says that effects wait. A restore would have called a complete archive incomplete. The gate now waits for that entry too.

Seed 4617: an operator heard "done" while a detachment was decided but had not committed. Answers now ask the same question as calls.

Seed 5022: a group stopped for good. Checkpoints left up to 4 KB of unarchived entries in the log, so that a restart would open no gap. Those unpacked to more than the backups' memory allowed, so the backups took no further entry, and nothing
pushed the held ones over the limit. The guess had been that idle entries always would. Checkpoints now leave only entries of up to 64 plain bytes, which lets an idle node upload three objects in 70 s and restart with no gap.

`ArchivedFirst` at first missed a detachment that was undone in the same entry, and reported false violations (seeds 381, 3192 and 3561). Nine planted mistakes are caught, each by seed 39 or earlier.

## What it costs, and both sides

`effects-wait = false` is the other side: the same uploads with no gate. One node with 13 groups took 3,000 orders a second, with third parties and 2 ms syncs, on four shared cores. Each setting ran three times, in turn.
The compiler still took half of the processor, so only these columns mean anything: dispatch p99 ranged from 0.1 to 1.2 s, with no order among the settings.

| | Dispatch p50, ms | Loops, µs an order | Threads that include the uploader, µs an order |
|---|---|---|---|
| No archive | 21.7, 21.1, 20.1 | 255, 241, 248 | 8, 9, 9 |
| Effects wait | 31.3, 44.5, 42.8 | 226, 230, 234 | 25, 33, 32 |
| They do not | 22.1, 30.3, 22.8 | 230, 307, 236 | 30, 41, 28 |

Waiting costs about 20 ms for each stage of calls, and no processor time that shows. Uploading costs a node about 6% of a core at this rate.
At the peak, on five nodes, three runs with a folder took 302, 309 and 323 µs an order, against 303, 295 and 300 with none: 1.04 times. Dispatch p50 rose by 35 ms. That build refused 5 to 7% even with no archive, so it gave no p99 to judge by.
Effects may be late and must never be doubled, so waiting is the default.

A later pair of runs held its rate, 25,000 orders a second in 24 groups on 16 cores. With a folder an order took 295 µs against 291, and dispatch p99 was 53 ms against 32. The archive added 910 bytes an order to the disk's writes.
