# A service whose 429s are slow is flooded

Status: fixed.

Fixed by [one window](../../decisions/effects/one-window.md).

**Found by** a model, testing from outside.

**How it showed.** A fenced service took 20 effects a second, and every reply took 1 s. With 2,000 effects it got 18 times its limit. Nothing was lost. Build e92b62ad does the same.

**Cause.** A recovering rate grows by a quarter every 100 ms, however long replies take, so it is far too high before the first failure returns. The effects that fail become retries,
whose failures lower no rate while any call succeeds.

**Tried and failed.** Limiting each step's growth to 2.5 calls a second for each success gave 1.2 times the limit on real processes. But good effects among bad ones were then found too
slowly, and `FailingBacklogTest` and `HoldUpTest` failed.

Applying that only after a limit has shown passed those two. In a model with replies of 1 s it cut steady traffic from 5 or 6 times the limit to 2 or 3, but a burst stayed at over 10 times, since
its effects had all become retries by then. It also left 112,000 effects waiting 30 s after a short outage at 20,000 calls a second, where `AdaptiveRateTest` allows 40,000. It was not run on real processes.

Counting failed retries while some retry has succeeded in the last 5 s held a burst to 1.1 times the limit in a model, but kept a service with steady errors slow after an outage (`AdaptiveRateTest`).
Doing so only after 2 s without a first attempt passed those tests, but real processes still sent 3.9 times the limit, and steady traffic gained nothing.
Retries of which one in ten succeeds look the same at a limit as among bad effects, until the rate is changed to see which it is.

**Fix.** Only replies widen the window, and every failure narrows it, so it cannot run ahead of a slow service.

**Test.** `FailingBacklogTest.slowRepliesDoNotHideALimit`, `WindowTest`, and the scenario `slow-429s`.
