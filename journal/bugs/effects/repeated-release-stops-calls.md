# A release with nothing to release stopped the calls

Status: fixed.

**Found by** the simulator's seed 6025241 at 79ad4966, which broke "a restored cluster settles". It has not been shown on real processes.

**How it showed.** The simulated operator goes on releasing, about once a second, and commits took about as long in that run. Calls left only when two releases were far enough apart, and the last order was a call short of its end after 180 s. Nothing was lost or doubled.

**Cause.** Each release wrote its op into every destination's record, and no call starts until the latest record has committed and is archived.

**Fix.** A release changes a record only if it ends a hold, or is the first since the last full restart. The op is only ever compared with those of restarts, so a later one said nothing new. A record that has not changed stops no call. With such a change applied to 79ad4966, the seed settles 70 s sooner.

**A wrong guess** was a breaker or a long back-off, since one effect waited for 67 s. It only waited its turn.

**Test.** `FullRestartTest.aReleaseWithNothingToReleaseStopsNoCallWhileItWaitsForTheBackups`.
