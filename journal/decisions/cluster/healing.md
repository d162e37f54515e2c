# Healing without an operator

Status: in force.

## The problem

A dead node's groups stayed short until an operator acted, and three such losses in one cell stopped all of its groups.

## Why it is safe to guess here

The map is only a wish, and groups replace one member at a time. So a wrong verdict costs copying and nothing else. The harm to guard against is load: copies during a split, for a reboot,
or onto disks that then refuse commands.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides? | The primary of the map's group, by a survey five times in each `heal-after` | Each group's primary. It sees only its cell, so a split looks like two deaths. |
| Whose clock? | The peers', which leave out their own pauses. A majority of each of the node's groups must have missed it. | The surveyor's, which would begin again at each hand-over. Or all peers', which one node in a crash loop would block. |
| How does the map say it? | A set `dead`, beside each node's state | `leaving`, which the next command would make final. A new state, which an earlier release could not parse when that node returns. |
| What moves? | Only the dead node's replicas | Evening out too, which would copy more while groups are short, and could pick another absent node |
| The default | 10 minutes, and on | Off would leave most clusters as they were. A reboot should fit. |

A survey's work grows with the cluster, at one node: 1,300 small requests every two minutes.

## Tried

Seven processes in three zones under load, with `heal-after = "10s"`. A killed node's 11 replicas were rebuilt and no other moved. It returned on its old disk, dropped them, and got its share again.
Two nodes frozen together for 22 s changed nothing, and `status` gave the reason. All 500 commands that were read back were there.

## What it leaves

Sizes are means over a node's replicas, so one very large group can still fill a disk. A node that answers HTTP is never dead, however broken it is. The copies were [paced later](../../bugs/cluster/healing-has-no-pace.md).

A second death just after a return once [stopped healing](../../bugs/cluster/healing-ignores-a-returned-node.md).
