# One jar at a time

Status: partly replaced by [Settings are part of a deployment](settings-in-the-deployment.md).

## The problem

A new jar was rolled out by restarting the nodes one by one. Until the last restart either version could lead any group, and a fail-over could take a group back to the old one.
So every release had to cope with the next one's records, which is why unknown fields were [carried along by guessing](../values/closed-set-of-types.md). Once a lossy write is refused instead, a roll would fail commands at random.

## Where the jar is kept

| Option | Verdict |
|---|---|
| As rows in each group | Not built. Replication and backup would come free, but 64 groups make 3 GB a node of a jar of 50 MB. |
| As rows in one group | Not built. In a large cluster most nodes hold no replica of it, so they must fetch the jar anyway. |
| A file on each node, named by its SHA-256, and the digest in each group's log | Chosen. Any node can give it to any other, and a damaged copy shows. |

## Who decides

| Option | Verdict |
|---|---|
| The command tells each group | Not built. If it is interrupted, the groups differ for good, and two at once leave a mixture. |
| The cluster map holds the jars | Not built. Its spreading would come free, but a restore makes a new map, and a second version drops the founders before they have all started. |
| One compare-and-set in the map's group, which the nodes then follow | Chosen. Before it nothing has changed, and after it the command is not needed. |

Nodes only ever ask each other, so a node's token cannot deploy. A primary logs the switch once its own node has loaded the jars. One whose log names jars that it lacks answers 429 and hands the group over.
Going back is a new deployment of the earlier jars, so a group only moves forward, and a node needs only the latest jars.

## The first deployment

A group whose log names no jar logs its primary's `applications` as deployment 1, once most nodes have said that their files name the same. That covers founding and the upgrade with no step.
Nodes ask each other from their start, so they have usually agreed before `semel init`. If most differ, requests get 429 until an operator deploys.

The first version asked nobody, to avoid that wait. If the files differed, the digests ordered the candidates and all groups moved to the last. It passed 400 seeds. Then a seed had one node with a stray jar win,
and lose its disk before any other had fetched the jar. Its group then named a jar that no longer existed. `OneJar` now fails any run in which a log names a stray jar at all.
The order of digests remains, for deployments that share a number after a restore.

## Handlers that the new jar lacks

Counting the open effects that name a handler proves nothing, since the old jar emits more until the switch. So any deployment that drops an application or an outcome handler needs `--drop`. Such an outcome then waits, and is not lost.

## What was nearly wrong

- **Settings.** An unread setting stops a node as misspelt, so a jar's new setting could be added neither before the deployment nor after it. Now each load reads the file's settings again, and refuses only those that no jar has read.
- **An empty disk.** Its node has the founding jar in its file and the latest settings, and would have refused to start. It now asks its peers first.
- **Old class loaders.** A writer that is cached for `List` keeps the class of every element that it has written, and Jackson's type cache keeps more. Both are emptied after a switch.
  A library's `ThreadLocal` can still pin a loader, so the loader reads from the file, and no longer holds the whole jar unpacked.
- **The archive.** Manifests are pruned, so a restore to an earlier time would not have found an earlier jar. The archive now finds a jar by the digest in the group's log.

## What it costs

A run looks its application up in one map, as before, and a primary compares two deployments at each tick. That was not measured apart.

These are single runs of three nodes with TLS, which shared four busy cores with the command and the load.

| | |
|---|---|
| A small jar, 64 groups | 3.0 s, where `semel status` took 2.4. The first group and the last switched 0.1 to 0.2 s apart. None of 22,000 commands failed, and the longest took 0.3 s. |
| A jar of 50 MB | 18 to 23 s, with an archive. The command ran with only the quick compiler, which does TLS without the processor's instructions. |
| The same with both compilers, under the lab's load and with no archive | 8 s for two nodes, and 16 s for a rollback, which first downloads the jar |
| A node with an empty disk gets that jar | 4 s after it listens |

In the lab, at 200 orders a second, one deployment was refused because a node was killed under it, and four more followed while that node was down or returning. No order was refused, and the audit was clean.
A new jar's code starts cold on every node at once, which was not measured at the peak.
