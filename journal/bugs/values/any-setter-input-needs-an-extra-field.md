# An input needed a field for its map of other fields

Status: fixed.

**Found by** a model, testing from outside.

`{"cents":500}` got 400, "others is required".

**Cause.** Only the mapper for records hid the map's name.

**Fix.** All readers do. An input that has the map under its name, as Jackson writes it, gives its entries.

**Test.** `NothingIsDroppedTest.theMapOfOtherFieldsIsNoFieldOfAnInput`.
