# A class that reorders its other fields can undo an older jar's value

Status: open.

**Found by** the model that fixed [the undone zero](rename-without-the-map-undoes-a-zero.md), in a unit test.

After a rename that was not noted, and a rollback, the older jar writes `{"limit":1,"creditLimit":2}`. The first name holds. A class that knows neither name then wrote them in the other order, and the limit was 2 again.

**Cause.** Only the order says which is the newer. Jackson gives a record its other fields in a `HashMap`.

**Fixed for that map,** which now keeps the stored order. A first attempt reversed it, since Jackson fills it from the end.

**What remains.** The class may itself sort the map, or copy it with `Map.copyOf`. Its bytes are then those of a newer jar with no alias that set `creditLimit` to 2 and carried `limit`, where 2 is right. Failing at every difference would end this, but would shut each record that an older jar has changed after such a rollback, and those read rightly today.

**Tests.** In `NothingIsDroppedTest`: `aCarrierKeepsTheOrderThatTellsWhichNameIsTheNewer`, and `aCarrierThatSortsItsMapUndoesNoValue`, which is expected to fail.
