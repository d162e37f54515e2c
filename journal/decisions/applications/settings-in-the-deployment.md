# Settings are part of a deployment

Status: in force.

## The problem

Each node gave its jars whatever its cluster file said at that moment. The log named the jars, but not their settings. So a restart, a blank disk, a rollback or a restore could pair a jar with a file that was meant for another, and a fee took its default in silence.

Sixteen bug pages tell how that was patched: names remembered on disk, names exchanged between peers, the previous jar's `register` run to learn its names, a comparison of letters, a guess at renames, and a doubt after restores. Five bugs stayed open, and each page ends with two runs that look alike. They look alike because one fact was stored nowhere: which settings this deployment was given.

## The rule

A deployment is jars and settings. A primary runs handlers only if its node has loaded exactly what its log names. Any load refuses a name that the jars do not read.

| Option | Verdict |
|---|---|
| Go on guessing | Each fix so far had refused an ordinary deployment, or let a default through. |
| Log only the names | Stops the defaults, but two nodes can still run one group with two values, and a restore still needs the right file. |
| Log names and values | Chosen. References to secrets are logged as written. |

## Attacks

| Attack | Answer |
|---|---|
| An operator follows the old manual: edits the file, and deploys. The new jar takes a default. | A deployment without `--settings` is refused if a node's file has other settings than the deployed ones. A file that still has the first ones is not, which is why their digest is logged. A warning alone would have let a script exit with 0. |
| `semel deploy --settings FILE` names no jar, and so deploys the cluster file's `applications`, which are the first jars | With that option, no jar means the present ones. |
| FILE has `[setings.shop]`, and so is empty | Any other table is refused. |
| The command runs with a short copy of the cluster file, which has no settings | It never takes settings from its own `--config`. The nodes report their files', which must agree. |
| An earlier release's command proposes a deployment with no settings | A node that knows of logged ones refuses it. |
| A node of the earlier release leads a group, and ignores its settings | Only a group at level 12 logs them, and the command names them only if every group is. Until then a deployment has none, and each node checks its own file strictly. |
| Nodes have different files at the upgrade. A majority would change the others' values unasked. | Every node that is not dead must run with the same ones. Otherwise each keeps its own, and says so. |
| Logging the settings takes a number, and collides with an operator's deployment | It takes none. A deployment with settings comes after the same without. |
| A leftover name stops an upgraded node | It is left out if the node has run these jars, or a peer runs them with the rest. The jars are then registered again without it, so that they cannot read it later. |
| A restored folder passes for an upgraded one; or a blank node joins the restored cluster, and does | A restore of jars with no settings marks its folder, whatever it undoes. A blank node needs a peer that runs the jars. |
| A literal secret enters the log at the upgrade, and the monitor's token reads it | The status has no settings, and `/v1/deployment` gives them only to nodes and operators. The check before an upgrade names such values, the upgrade [logs none](../../bugs/applications/upgrade-logs-a-literal-secret.md), and a deployment refuses new ones. The test is a guess, but a wrong refusal has a cure that always works: a reference. |
| Every checkpoint rewrites the group's fields | At most 32 KiB of settings, twice. A deployment's entry is the only one that holds them. |
| `[settings.Outbox]` starts a node that has no jars, and every call gets a final 400, [as it once did](../../bugs/applications/misspelt-outbox-table-starts-a-node.md) | A node that refuses its file, and knows of no deployment, leads no group and runs no outbox. It still replicates. |

## A node whose jar is refused

Level 12 refuses some jars that earlier releases ran. A node used to exit if its file listed such a jar, and with every node down nothing could take the deployment that mends it. Now only a blank node that finds no founded cluster exits. The rest was there already, for nodes that are still fetching a jar: they hand their groups over, answer 429, and let outcomes, timers and messages wait. One state was missing. A node with no deployment and no jars answered 404, so that is now `REFUSED`.

## Wrong guesses

- A new group was to log its first jars at once, and their settings when it reached level 12 a moment later. In that moment a node with a stray file would have heard of committed jars with no settings, and run them with its own for up to a second. First jars now wait for level 12. That also deleted a case.
- A restore of an old archive was to make a deployment from its cluster file. Nodes restore one by one, so two files gave two deployments of one number, and mending a file could lose the tie. The mark on the folder reuses the upgrade's agreement.
- The check of a candidate without settings was refused too, once a node knew of logged ones. That would have failed a deployment in the second in which an upgrade logs them. Only the proposal is refused now.
- `REFUSED` was not the only state to answer 404. Seed 260953013362 had a node that knew of a deployment, refused its jar, and led a group whose log named none yet. The two agreed on no jars. Such a group now answers 429 whenever its node is behind.
- A group below level 12 was to log a deployment without its settings, since the command would never make one then. In seed 260953013691 it did: a primary had reported level 12, and lost power before that had committed. Such a group now takes no deployment that has settings, and a report names only a committed level.
- The rule was expected to shrink the product. It deleted about 480 lines and added about 1,180. The guesses were short; the agreement at the upgrade, the two commands' options, the findings and the stored form are not.
- The test that was expected to fail for [the second restore](../../bugs/restore/second-restore-runs-the-old-jar-with-a-default.md) never restored the second history, which had no stream and so is chosen only by name. That showed when the test began to compare settings.

## What is left

- Until its settings are logged, an upgraded node takes its file's, and only warns of a name that was misspelt in the same restart.
- A restore to a time before the settings were logged cannot know of one that the cluster file no longer has at all. The command says that the file counts.
- `[settings.outbox]` is still read at each start. Once jars are deployed, a misspelt name of that table is only a warning, as before.

## Evidence

The simulator's operator changes, renames and rolls back settings. Nodes restart with stray values and leftover names, forget their deployment, lose their disks, refuse their jar, and are upgraded from level 11. `OneJar` compares each committed run's setting with its log. 300 seeds had 832 switches, 98 rollbacks, 232 refusals and 117 groups that logged their files' settings, and none failed. The next 364 found the two bugs above. With those fixed, 1,200 from 260953013329 were clean. The simulator's restores run no jars, so `FolderRestoreTest` and `DeployTest` cover those.

| Planted mistake | Caught by seed |
|---|---|
| `50e`: a primary runs with its node's settings | 11 |
| `50f`: a load takes the file's settings | 4 |
| `50g`: an upgrade logs one node's settings | 98 |

Five real nodes were rolled from b3d71c79 under a light load, with a jar that names `withIdempotencyKey` and a leftover name. With four nodes refusing the jar, the fifth led all 8 groups, and none of 4,968 commands got an error status. The mended jar was deployed in the middle of the roll. A blank disk then joined, one node's other fee kept the settings from being logged until it was put right, and a rename was deployed and rolled back. Of 15,000 commands none was lost or doubled. The archive of b3d71c79 restored with its refused jar and a later cluster file, answered 429, and took a deployment.

## As built in 2.0.0

Below [feature level](../../../docs/formats.md#feature-levels) 12, a deployment has no settings, and each node takes its cluster file's:

| After | The settings are logged | A name that the jars do not read |
|---|---|---|
| An upgrade | Once every node is upgraded and runs with the same ones. If they differ, or one looks like a secret, `semel status` says so; deploy with `--settings`. | Is left out, with a warning. If the file also lacks a name that the node had, it keeps the node from loading the jars. |
| A restore of an archive from before that | Once every node runs with the same ones | Keeps the node from loading the jars, until you correct the file or deploy |

Until every group has reached level 12, a deployment refuses `--settings`, and checks each node's cluster file instead.
