# A planned stop drops keyed refusals beyond 8 MiB

Status: fixed.

Fixed.

**Found by** a model, testing from outside.

**How it showed.** A keyed provider declined 448 charges at once, with 60 KB each, and their handler took 5 ms. After a planned stop about 100 reached it. The others were called again, and began to turn unknown.
With 8 KB each, all reached it. Nothing acts twice: it is what a crash would leave.

Answers in [the spool](../../decisions/effects/spooled-answers.md) are dropped too, at-most-once ones included, since their calls count as in flight. With a `concurrency` of 20,000, a heap of 256 MiB and 3,000 answers of 60 KB,
a planned stop kept all of them behind a handler of 1 ms. Behind one of 10 ms it kept 415, and left the others in doubt.

**Cause.** A hand-over [runs outcomes for only 100 ms](hand-over-runs-every-retry.md), and logs the rest. Nothing commits in that step, so it logs no more than may be uncommitted.
9d972c9c ran them all, but then failed to hand over behind slow handlers, which left at-most-once effects unknown.

**Tried and failed.** [Logging refusals before successes](keyed-answers-crowd-out-at-most-once.md) helps only while the refusals fit.
Waiting for keyed answers, as for at-most-once calls, would delay every busy hand-over, and no time was left to test that.

**Fix.** [Late answers are logged](../../decisions/effects/logged-answers.md) as they wait, spooled ones too, and a hand-over waits for the rest.

**Tests.** `ManyStuckTest.evenIfTheyAreMoreThanMayBeUncommitted`, `LoggedAnswersTest.aHandOverWaitsUntilTheSpoolIsInTheLog`.
