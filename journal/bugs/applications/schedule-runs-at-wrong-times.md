# A schedule ran more often than its expression said

Status: fixed.

**Found by** outside checks by models, on real nodes. `0 6 * * SUN-SUN` ran daily, and `0 SUN * * *` was taken as midnight. TypeScript took `*/90` and `0 6 */45 * *` as hourly and monthly, and the zone `BST` as Bangladesh.

**Cause.** Each language gave the text to another library, after replacing Sunday's name in all of it to make the two agree. Neither library's limits were the other's.

**Fix.** `CronExpression` parses each field into a set, in both languages, and the libraries are gone from the product. A mistake that the previous release took is a *flaw*: a new expression with one is refused, and a stored series goes on and can be replaced.

**The trap** was stored series. Every expression that the old code took must still fire, so the old libraries served as oracles. `CronExpressionTest` compares over 1,000 of them with Java's. Of 1,342 that the old package took, only the eight with `SUN-SUN` got other times. A reversed range of weekdays such as `7-1` or `1-0` stays valid for that reason.

**Tests.** The cases of `cron-times.txt`, which both languages read, and `ScheduleTest.aStoredMistakeStillFiresAndCanBeReplaced` with its twin.
