# A busy receiver's compaction never ended

Status: fixed.

**Found by** a model, testing [the compaction in parts](failed-compaction-forgets-effects.md) from outside. No release has it.

**How it showed.** With outcomes of 60 KB and syncs of 100 ms, the journal grew to 1.1 GB in a minute, although only 12 MB were open.

**Cause.** A source was restated up to its newest effect, at 1 MiB for each sync. With more than that coming in, the compaction never caught up.

**Fix.** It stops at the highest sequence that the source had when its turn began.

**Cost.** That journal peaks at 152 MB, against 65 MB with e92b62ad, since a compaction lasts for several syncs.

**Test.** `ReceiverTest.aCompactionEndsThoughEachSyncBringsMoreThanItRestates`.
