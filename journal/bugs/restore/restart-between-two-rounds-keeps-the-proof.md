# A restart between two rounds left the drain's proof standing

Status: fixed.

**Found by** a model that tried [the take-over's proof](../../decisions/restore/a-take-over-proves-what-it-keeps.md), on real nodes.

**How it showed.** The command stood still for 8 s after its proof. Meanwhile the old node lost the bucket, restarted and served again. The take-over lost 17 of 598 acknowledged orders, and named no doubt. That was one run of three. The other two named their loss, probably because a request met the dead connection.

**Cause.** The proof counted on a restart to fail a round. A node starts in less than the 10 s that two rounds may span, and the client connects again by itself.

**Fix.** A node's answer says since when it refuses commands, and the proof ends if that changes. Nodes of earlier releases do not say it, so only the rounds' timing guards a take-over from those.

**Test.** `OldClusterTest.aRestartThatFailsNoRoundUndoesTheProof` and `DrainTest.itsAnswerShowsABreak`.
