# The feed dated a record's expiry by one wrong clock

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** With the primary's clock two days slow, a live record of an hour showed in the feed as expired 47 hours ago, so a reader would have deleted it. With that clock fast, a record went two days before its `expires`.

**Cause.** The feed and `semel key show` turned the group's clock into a date by the primary's own wall clock.

**Fix.** They use the time that dates the log's entries, which is that of most members.

**Test.** `FeedTest.aPrimarysWrongClockDoesNotDateARecordsExpiry`.
