# Restores hid lost messages and withdrawn calls

Status: fixed.

**Found by.** A model, which restored three real nodes under orders that use timers, messages and cancelling together. Fixed.

## An archive that had lost objects counted as complete

**How it showed.** All nodes were killed, and the last 4 s of one node's objects were deleted. `semel restore` said that the archive counts as complete, and mentioned no message. Messages whose senders had their answers had lost their runs, and others ran twice.

**Cause.** Each group stores how far it has heard every other group's log. The restore compared that with the other log's end only if it already knew that log to be incomplete. So the archive held the proof of its own loss, and nothing read it.

**Fix.** It always compares. Nothing passes between groups before it is archived, so a gap in a complete archive is a loss. The restore then refuses, and names `--incomplete --afresh`. `RestorePlanTest` checks that. The simulator fails any refused take-over, so it would show a false gap.

Going on as incomplete by itself was no option. A node finds the gap after the plan is stored, and nodes that hold other groups would not find it.

## The count of gaps told an operator nothing

It said how many pairs of groups had a gap, and to check "the archive's last moments". The time printed above it was that of the latest group, which can be long after the loss began. It now names the groups, and the time at which the first of their logs ends.

It cannot list the messages. A sender deletes a message once it has handled the answer, and may have checkpointed since.

## A call stayed withdrawn although its cancellation was dropped

**How it showed.** A call was open at the time given to `--at`, and a later command cancelled it. The restore dropped that command, and gave the call its outcome from the ledger. So it was never made, and no list had it. The withdrawn calls of dropped commands were listed as `refused` with the status 1.

**Fix.** `restore-findings.jsonl` lists such a call as `withdrawn-later`, and `withdrawn` is a state of its own (`CancellingTest`). Sending it instead would be wrong where its handler has already acted on the withdrawal, as by a refund.

## What held

The same orders ran through pauses of one and two nodes, a kill, a wiped disk, a deployment, a replaced member and a restart of all nodes. Among 2,698 orders no message, timer or call was lost, early or doubled, and no kept record with a lifetime of 1 s expired.
The lab's flows passed their audit in the short forms of `random`, `pause-primary`, `one-way`, `empty-disk`, `old-disk` and `full-disk`.
