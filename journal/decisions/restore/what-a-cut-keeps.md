# What a cut keeps of a destination

Status: in force.

## The problem

Five scripts of an outside check by a model showed one mistake: what a history knew of a receiver was tied to something that ends. It went with the commands that `--at` drops, or with the queue of a retired number. The receiver itself does not go back with either.

## The rule

What any history has learnt of a destination stays known, and is checked for as long as its name is declared.

| Part | Where |
|---|---|
| A number takes the store, highest sequence, reservations and alarm of the last history that ran with it. It takes what any history excused, and a pause that stood at the cut or at the end. | `ReceiverEvidence` |
| Every primary keeps a queue for each retired fenced number. | `DestinationQueues.finisherOf` |
| An alarm halts every number of its name. | `DestinationQueues.relayAlarm` |

## Options

These were weighed by reasoning. None was measured.

| Question | Rejected | Why |
|---|---|---|
| Which history's record counts? | The greatest counts of all | An alarm that a later history cleared would come back. Beside another history every open effect is unknown anyway. |
| Which outcomes of the ledger are excused? | All, as before | That hid a lost booking for good. The ledger's own set already tells an operator's answers from the receiver's. |
| For how long is a retired number watched? | Until the new number has an accepted effect, as the check proposed | The retired one may accept an effect after that, and a backup from between the two would pass. |
| | Also those that an earlier release let go | They have missed each `clear-alarm` since, so an upgrade would raise [false alarms](../../bugs/restore/old-store-halts-an-ordinary-restore.md). The flag that said "owes a report" now simply stays set. The next restore takes them up again. |
| How are the other numbers stopped? | A hold that ends with the alarm | Each would raise its own alarm after the first was cleared, and need another command. |
| Does a pause at the cut end if it was resumed later? | Yes | The resume may have waited for a deployment that the restore drops. |

A relayed alarm has a code of its own. Otherwise a retired number's "the archive was incomplete" would read as a live number's "the log went back", which makes every open effect unknown.

A finished number that hears `stale-view` raises no alarm. It can send nothing, and since it is now watched for good, that alarm would never end.

## Cost

Each restore adds one idle queue for each fenced destination and group, for good. It makes one fence in each view, and one report every 10 s if it ever had an effect. A receiver must keep the state of the old sources. A cluster that was never restored pays nothing.
