# A gap hid an operator's repeat from the findings

Status: fixed.

**Found by** a model that read the code, and then shown by tests of the engine.

**How it showed.** An operator repeated a call, and it ended, inside a gap of the archive. A restore with `--incomplete` then listed it as `withdrawn`, or not at all, though it had acted. That took a call that a later history had inherited, or a follow-on that began as unknown.

**Cause.** The ledger listed only the sequences that were issued inside a gap, and those that were open in the restored state. A repeat keeps its ID.

**Fix.** The counts on both sides of a gap show whether an older effect closed in it. Each call of the ledger that may be that one is then listed as `open`. A later history may also have repeated a call that has ended in the restored state. The archive does not say which it inherited open, so one `in-a-gap` line with the sequence 0 stands for those.

**Not chosen.** The last checkpoint before the gap would name them. But there may be none, and each gap would cost a second checkpoint's reading.

**Test.** `RestoreFindingsTest.aRepeatUnderTheSameIdThatAGapHidesIsListed` and `aHeldFollowOnWhoseRepeatAGapHidesIsListed`.
