# A run of bad effects slows a quiet backlog

Open.

**Found by** a model, while it replaced the controllers with [one window](one-window.md). It is that design's price.

**How it shows.** A backlog has 1,800 effects that always fail, then 1,000 good ones, then 600 more bad ones. The destination has no other traffic. No good effect is sent in 90 s, where build f4311948 sent all.
With five answers a second to other keys' new effects, all are sent in that time. Nothing is lost.

**Cause.** While no call is answered, bad effects look like an outage, and a node makes two calls a second. Half of those are retries. A group tries both ends of the backlog that it has in memory, but nothing between them or on disk.

**Tried.** Trials that bisected the stored backlog [found such effects](bug-untried-failures-hold-up-a-backlog.md). They needed reads at any place in three kinds of store, and a third line of permits.

**Test.** `FailingBacklogTest.goodEffectsBetweenTwoRunsOfBadOnesAreFoundWithNoOtherTraffic`, which is expected to fail.
