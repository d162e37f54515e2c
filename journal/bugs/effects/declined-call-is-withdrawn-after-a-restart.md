# A call that the provider had declined was withdrawn after a full restart

Status: fixed.

**Found by** the simulator's seed 6005777 at 79ad4966. It has not been shown on real processes.

**How it showed.** All of a group's nodes restarted. A keyed call was declined twice with 402, and [waited for `release`](refusal-is-believed-after-a-full-restart.md). Its deadline passed, and after the release its handler heard that it was withdrawn.

**Cause.** Such a refusal is no verdict, but it did not count as a doubt either. So the effect passed for one whose attempts had certainly done nothing. That held for any refusal, even one of a run of identical ones that the breaker would have taken for a gateway's.

**Fix.** An effect that the service may have decided is never withdrawn. If it is cancelled, it becomes unknown. The first fix retried it instead, which [could charge](cancelled-call-is-charged-after-a-restart.md). That replaces [the special report](decline-after-a-restart-frees-its-key.md) with which such a withdrawal kept its chosen key spent.

**Cost.** Such a call needs an operator.

**Not chosen.** Keeping the last refusal in memory, and giving it to the handler after the release. A gateway may have written it, and a spill or a fail-over would lose it. From level 12 that refusal is logged instead, and no operator is needed for each: see [held refusals](../../decisions/effects/held-refusals.md).

**Test.** `HeldRefusalsTest.theReleaseMakesTheRefusalTheOutcome`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.
