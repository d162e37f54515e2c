# One jar at a time

## The problem

A new jar was rolled out by restarting the nodes one by one. Until the last restart either version could lead any group, and a fail-over could take a group back to the old one.
So every release had to cope with the next one's records, which is why unknown fields were [carried along by guessing](closed-set-of-types.md). Once a lossy write is refused instead, a roll would fail commands at random.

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

A group whose log names no jar logs its primary's `applications` as deployment 1. That covers founding and the upgrade with no step.

The first design had the map's group choose, by a majority of the nodes' files. But until it had, every group would have had to refuse commands or run a jar that its log did not name.
So groups choose for themselves, and if the files differ, the digests order the candidates and all groups move to the last. That choice is arbitrary, and `status` names the nodes whose file lost.

## Handlers that the new jar lacks

Counting the open effects that name a handler proves nothing, since the old jar emits more until the switch. So any deployment that drops an application or an outcome handler needs `--drop`. Such an outcome then waits, and is not lost.

## What was nearly wrong

- **Settings.** An unread setting stops a node as misspelt, so a jar's new setting could be added neither before the deployment nor after it. Now each load reads the file's settings again, and refuses only those that no jar has read.
- **An empty disk.** Its node has the founding jar in its file and the latest settings, and would have refused to start. It now asks its peers first.
- **Old class loaders.** A writer that is cached for `List` keeps the class of every element that it has written, and Jackson's type cache keeps more. Both are emptied after a switch.
  A library's `ThreadLocal` can still pin a loader, so the loader reads from the file, and no longer holds the whole jar unpacked.
