# A later backup, restored after an earlier one, sends a follow-on again

Status: fixed.

Fixed by [restoring into a new history](../../decisions/restore/restoring-into-a-new-history.md). The archive holds every history, and a restore reads the later ones. It remains if two separate archives of one cluster are both restored and released.
The test is `NewHistoryTest.aFollowOnIsNotSentAgainAfterAnotherHistorySentItUnderItsOwnId`. The rest of this page describes `semel recover`.

**Found by** a model, testing from outside.

**How it showed.** Backup A holds an open charge, and the later backup B the shipment that its outcome emitted. A is restored, and the operator repeats the unknown shipment, which ships under a new ID.
Then B is restored, and sends its own shipment unasked. A command that only B holds does the same if its client retries it in A's history.

**Cause.** A restore takes a copy's committed entries to be common with the history that is given up. That is false of a history which an earlier restore started from an older copy, and B holds no trace of that one.

**Fix.** A fenced receiver that has served such a history shows a highest sequence beyond its jump. The log already holds that number when the restored sequences jump, so every replica then counts the open effects
as [uncertain](restored-tail-charges-twice.md), with no new step in the log. A rule for follow-ons alone would miss the retried command, and no row says who emitted it.

**Cost.** Those effects are unknown too if the same or an older backup is restored after a restore whose new effects reached the receiver, or if the lost log issued over 8 million effects to it. Most were unknown there
already, since the lost log had closed them. An ordinary first restore is as before.

**What is left.** A keyed provider shows nothing of the other history, so B's restore sees the same whether or not one has served. It can only send in both cases or in neither.
A receiver can hide it too while jumps are random, since the other history's may then be the lower. They are random for 70 minutes after a restore, and if a clock was set back.
Each random jump puts the sequences up to 13 days further ahead of the clock, and jumps stay random until the clock is 70 minutes past them. This follows from the code, and was not run.
It also hides it if the destination was declared after A, and A's history gave it another number, as the order of the cluster file can cause. B then asks about another source. On real nodes two parcels shipped.
Asking the receiver about every other number was not tried.
And it hides it if the other history sent only its own backup's backlog, whose IDs are below its jump. That takes three restores: A, where a retry leaves the shipment open in backup C; B, which ships; and C, which ships again. On real nodes two parcels shipped.

**Tried and failed.**

- Making every open effect with a drawn key unknown at each restore. That is one line, and on real nodes one parcel then shipped. But after folders were only moved during a provider's outage,
  none of 500 open charges was made, against all 500 without it. Every ordinary restore would hand its whole backlog to an operator, whose repeats in bulk act twice in this case all the same.
- On paper, deriving a follow-on's key from its parent's, so that both histories send the same. Keys would no longer start with the effect's ID, by which providers' records are searched, and a handler need not emit the same twice.
- On paper, doubting the open effects if the receiver's highest lies in one of the copy's gaps and has risen since the copy. It shows nothing if the other history's backlog is below a sequence that the receiver already had, so the case would stay open.

**Test.** `UncertainEffectsTest.aLaterBackupDoesNotSendAFollowOnThatAnEarlierOneHasSent`, and `norDoesItToAKeyedProvider`, `norIfTheEarlierOneGaveTheDestinationAnotherNumber` and `norIfTheOtherHistorySentOnlyItsBacklog`, which are expected to fail.
