# Trying take-overs and the bucket's proof

Status: latest.

A model that wrote neither rule tried [A take-over proves what it keeps](../../decisions/restore/a-take-over-proves-what-it-keeps.md) and [Only the bucket's own proof counts](../../decisions/restore/only-the-buckets-proof-counts.md), from b749af6f6 on. Sites had one or three real nodes and up to four groups, and most reached SeaweedFS through a gateway. Most attacks ran once, on a very busy machine.

## What broke

| Find | Now |
|---|---|
| [A restart between two rounds left the proof standing](../../bugs/restore/restart-between-two-rounds-keeps-the-proof.md) | Fixed, unless the old nodes run an earlier release |
| [The standby of an expired history was refused](../../bugs/restore/standby-of-an-expired-history-is-refused.md) | Fixed |

## What held

| Attack | Result |
|---|---|
| A take-over with a slow bucket, and one back while the old site got pages until 5 s into the drain | None of 4,489 orders was lost, and no call acted twice. |
| A cut that outlasts the drain | Refused. The second run kept all 451 orders. |
| One old node is frozen, or is killed as the drain begins | It was named, and nothing was lost. |
| An operator pauses a destination during the drain, with the archive away | The pause was not acknowledged. |
| The last write fails, with 45 MB of open calls and damaged parts | The second run kept the standby's groups, with `--incomplete` too. |
| Every checkpoint's description decays | A live cluster replaced them all. After a lost site, the standby kept every order with `--incomplete`. |

## What costs an operator

- **A lone survivor** of a cluster under load kept the command waiting for over 2 minutes, and then it was refused. It succeeded once that node was stopped. By reading, a primary with entries that cannot commit says that it still uploads.
- **With 13% of the old site's requests failing,** four runs were refused, since no group confirmed. The cause was not looked into.
- **An HTTP/1 server at a lost node's address** passes for a node that cannot be asked, so the take-over is refused. That check is unchanged since c083cef6f.

## A damaged description

A standby needs `--incomplete` if a group's only description is damaged. That is safe, and it is necessary if the standby never read that checkpoint, which may then lie beyond the streams' marks. It is not necessary otherwise. If the checkpoint is the history's first, the standby was built from it, and so has passed its op. A follower also notes the number and op of each that it has read, but drops that note when it finds damage. Keeping the note would tell the two cases apart. This is by reading.
