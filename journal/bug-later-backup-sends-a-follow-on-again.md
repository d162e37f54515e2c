# A later backup, restored after an earlier one, sends a follow-on again

Open.

**Found by** a model, testing from outside.

**How it shows.** Backup A holds an open charge, and the later backup B the shipment that its outcome emitted. A is restored, and the operator repeats the unknown shipment, which ships under a new ID.
Then B is restored, and sends its own shipment unasked.

**Cause.** A restore takes a copy's committed entries to be common with the history that is given up. That is false of a history which an earlier restore started from an older copy, and B holds no trace of that one.

**Tried and failed.** On paper only. A third party shows nothing of the other history. A fenced receiver's highest sequence shows a jump that B never made, but it shows the same after B itself was restored once before,
when the open effects have the same IDs and are safe to send. Making them unknown in both cases is possible. It needs a new logged change, since only a restore's first entry can mark effects as uncertain, and the receiver answers later.

**Test.** `UncertainEffectsTest.aLaterBackupDoesNotSendAFollowOnThatAnEarlierOneHasSent`, which is expected to fail.
