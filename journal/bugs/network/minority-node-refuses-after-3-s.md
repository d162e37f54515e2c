# A node without a majority took 3 s to refuse

Status: fixed.

**Found by** a model, testing from outside.

The primary and a backup were cut off together, and the backup could not reach the primary's API. Each of its 503s took 3 s, and not the promised second.

**Cause.** [The wait for a busy primary](forwarder-gives-up-on-a-slow-query.md) asked only whether the primary's heartbeats arrive.

**Fix.** The node waits only while it also hears a majority of the group, counting itself if it is a member.

**Test.** `SlowQueryTest.orIfThisNodeHearsNoMajorityBesideIt`.
