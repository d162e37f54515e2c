# A short outage starved a provider with steady errors

Status: obsolete since [One window in place of the controllers of rates](../../decisions/effects/one-window.md).

**Found by.** A model, testing from outside.

**How it showed.** A provider that always failed one call in ten failed all for two seconds. Its effects still waited 45 s later.

**Cause.** The outage's first sample had some successes, and so looked like a rate limit. Later samples halved the rate. Any
failure then passed for proof of that limit, so the rate grew by only 5% a second.

**Fix.** A sample with no success shows an outage, after which the rate rises quickly. A limit is also taken to be gone once the
rate has doubled without another slow-down.

**Cost.** None that the test of real limits shows.

**Tried and failed.** The rule about doubling alone left five seconds of effects waiting after 30 s, at 2,000 calls a second.

**Test.** `AdaptiveRateTest.aServiceThatAlwaysFailsAFewCallsGetsThemAllSoonAfterAShortOutage`.
