# The simulator blamed a write that only split pages

Status: fixed.

**Found by** seed 9509842, one of 50,000 new ones.

**How it showed.** "A checkpoint never passes the durable log" failed for a node that stored op 156, a second after it had installed a snapshot at that op.

**Cause.** The checker was wrong. A write that only splits pages keeps the store's checkpoint, and the log never holds the entry of one that came by snapshot.

**Fix.** A write at the checkpoint that the store already holds is not judged. Every write that moves it is sampled as before, with the same random draws.

**Cost.** None.

**Test.** That seed, and the planted mistake `08b-checkpoint-past-durable`, which is still caught.
