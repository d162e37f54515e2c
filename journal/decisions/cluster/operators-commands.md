# Operators' commands name what they expect

Status: in force.

In 1.0.0 one word did a harmless thing or a dangerous one, depending on a state that could change after the operator had
looked. A `retry` meant to end a back-off found the effect unknown and sent a second message. A `resume` meant to end a
pause accepted a receiver that had lost its store. Both were reproduced on real processes.

| Option | Verdict |
|---|---|
| A prompt, or `--force` | The state can still change between the answer and the commit, and scripts always say yes. |
| The command reads the state and sends it along | It would name a state that the command saw, and the operator did not. |
| An opaque version for each effect | Exact, but every attempt of a failing effect outdates it, and an operator cannot read it. |
| Separate verbs, with the state and a count of repeats | Chosen. The primary checks them in the step that makes the change. |

The count is needed because "unknown" recurs: repeated, lost again, and unknown again. It defaults to 0, so the first
decision is short to type, and a command that is run twice is refused. A conflict prints the commands that fit now.

The price is that a keyed effect can fall into doubt while its state stays `backing-off`. `resolve` then says so only
afterwards. Pausing first rules it out.

`clear-alarm` takes the beginning of an alarm, since alarms quote sequences and differ between groups. The command picks the
groups from their status and sends each its alarm's whole text. A group with no alarm answers 200 too, so asking all groups
could not have said which alarms were cleared.

## Found on the way

| Fault | Now |
|---|---|
| A primary that had lost its majority counted in `semel_groups_led`, which hid its group from the alert. A deposed one doubled backlogs. | Only a primary that hears a majority counts. |
| With every node down no paging alert fired, since their series were gone. | `SemelClusterDown` |
| If some groups refused a change and the rest failed, the command reported the refusal alone, even when a failure may have been applied. It also gave only the first group's reason. | Every reason is shown. |
| The commands surveyed a node at the cluster file's address, and sent changes to the map's. | Both use the file's. |
| A stack trace was logged as it was, so an exception that quoted a key could forge a line. | Its lines are indented. |

## A wrong guess

A test expected every group to raise the alarm when a receiver's store was swapped. Only groups that call it do. An idle
group raises its alarm with its next effect, perhaps after the operator has cleared the others.
