# Retries that needed a new mark took more than half of `concurrency`

Status: obsolete since [One window in place of the controllers of rates](../../decisions/effects/one-window.md).

**Found by** a model, reading the code.

**How it showed.** In a test, 100 keyed effects that had got 429 came due together, and took 56 of 64 slots instead of 32. While their calls hung,
first attempts had only the reserve.

**Cause.** `ConcurrencyLimit` counted a retry from the start of its call. One whose mark had been lifted first waits for a new mark to commit, and
any number could start to wait meanwhile.

**Fix.** A retry counts from when it takes its slot.

**Cost.** At `concurrency`, such retries drain at the documented half, where they could reach seven eighths.

**Test.** `HoldUpTest.retriesThatComeDueTogetherTakeHalfOfTheConcurrency`.
