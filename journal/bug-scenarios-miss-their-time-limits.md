# Some chaos scenarios miss their own time limits at full size

Open.

**Found by** the lab's own claims, on 32 cores.

**How it showed.** `in-doubt` took 3.6 to 3.8 s against 3, `zone-loss` 2.7 s against 1, and `starved-node` 16 s against 3. `slow-disk`, `rolling-restart`
and `long-outage` missed too. Every audit was clean. [The manual](../docs/chaos.md#claims-that-fail) has the figures.

**Cause.** Not known. Some of the runs shared their machine.

**Tried and failed.** No attempt was made, since each run needs peak load and a machine to itself. `overload`, `away` and `slow-providers` have not run at
full size on this code either.

**Test.** `bin/larkfield chaos --scenario NAME` at full size shows each. No deterministic test is possible: the claims are times on real processors.
