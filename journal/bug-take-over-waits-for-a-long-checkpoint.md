# A node that has just caught up on large effects is slow to take groups over

Open.

**Found by** a model, rerunning the case of [an earlier bug](bug-take-over-after-catching-up.md) on a busy machine.

**How it showed.** A node with an eighth of the default heap caught up on 5,400 effects of 240 KB that compress well, and was handed six groups a second after it started. It reported no primary for them
for 25 s or more, in 3 runs of 12. So did build 9d972c9c, in 3 of 7. Where the run went on, the groups came up with every effect. No node died.

**Cause.** Not traced. By the code, a take-over whose log unpacks to more than is free waits for a checkpoint, and that one has 1.3 GB to unpack. The node passes for ready meanwhile.

**Not tried.** Reporting a node as ready only once it could take its groups over.

**Test.** None. The wait is processor time, which the simulator does not charge for, and on real processes it shows only now and then.
