# A take-over proves what it keeps

Status: in force.

**Problem.** A planned take-over [lost 397 of 2,335 acknowledged orders](../../bugs/restore/slow-bucket-outlasts-the-drain.md) and exited with 0. The drain was an effort that nothing checked, and [no answer counted as success](../../bugs/restore/drain-that-reached-nobody-counts-as-done.md). The old cluster may run the previous release, so a proof can use only what that answers: the groups that a node has drained, and whether it still uploads.

| Option | Verdict |
|---|---|
| A longer lease, or a quicker draft | A bucket can stall for any time. A longer lease also lengthens the outage after a command that dies. |
| A drain that never lapses | A command that dies would stop a sound cluster until an operator came. |
| Each node answers the seal with what it has acknowledged | Nodes of the previous release cannot, and it comes too late to refuse. |
| Ask for the drained groups again after the seal | This was the first plan. Nodes find the seal at different moments, and a successor of the first to stop cannot archive its view's first entry, so sound take-overs would warn. That is by reading. |
| Prove the drain once, and then that it stands | Chosen. It needs no new request, and works with both releases. |

**Choice.** The command asks every old node five times a second, from the end of the trial until it has told them of the seal.

- A round *proves* the drain if its answers confirm every group, no node still uploads, and the same nodes answered the round before.
- The proof *stands* while just those nodes answer each round, and no two rounds span more than 10 s. A third of the lease has then passed at most. That a restart would fail a round was [a wrong guess](../../bugs/restore/restart-between-two-rounds-keeps-the-proof.md), so each answer also says when its drain began.
- If any node has answered and the proof has not stood, the take-over is refused before the seal. An operator accepts the loss by stopping the old nodes, or with `--incomplete`. A history that is sealed already is not refused, since that would save nothing.
- If no node answers, the take-over goes on, since that is what a disaster looks like. Its plan then says what was not confirmed, and so does every node's result. The same holds for a break between the last look and the seal.

The same rule refuses [a name that passes over a later history](../../bugs/restore/history-option-drops-a-later-history.md), and makes witnesses of [a standby's history](../../bugs/restore/standby-of-a-lost-history-counts-as-complete.md) and [its notes](../../bugs/restore/restore-ignores-a-followers-note.md). Taking the name for its whole line would have given those who meant the earlier history another one in silence.

**Result.** Three nodes of c083cef6f with 64 groups served under load, with SeaweedFS 150 ms away. Three commands began 4 s apart, took 137 s in all on four busy cores, and gave no warning. The new cluster had all 7,122 acknowledged orders. That is one run.

**Costs.**

- Old nodes that run but cannot drain, such as a lone survivor, a forked group's or those cut off from the archive, must be stopped first. The refusal takes 10 s, or [2 minutes for a lone survivor under load](../../measurements/checks/trying-take-overs.md#what-costs-an-operator), and they refuse clients for 30 s more.
- A node that dies or misses one round between the proof and the seal costs a second run.
- The old cluster refuses clients for as long as the archive keeps the command waiting.
- If the old addresses drop packets, the command waits for up to two more rounds of 3 s.
