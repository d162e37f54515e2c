# Two events shared one ID

Status: fixed.

**Found by** a model, testing from outside.

Under `{parcel}-{scan}`, (A-1, 2) and (A, 1-2) both got 200, and one ran.

**Cause.** The encoding of fields leaves `-`, `_`, `.` and `*` as they are.

**Fix.** The fields' lengths travel beside such an ID, and their hash is stored with the answer. The first event keeps the ID, and one with other lengths gets a second. An event that an earlier release took has no lengths, and matches any. Refusing such an `id` would have stopped nodes, and a new spelling would have run redeliveries twice at an older primary. Such webhooks pay one more look-up.

**Test.** The engine's `CarriedValuesTest.eventsWhoseFieldsJoinToOneIdEachRunOnce`.
