# A class that reorders its other fields can undo an older jar's value

Status: open.

**Found by** the model that fixed [the undone zero](rename-without-the-map-undoes-a-zero.md), in a unit test.

After a rename that was not noted, and a rollback, the older jar writes `{"limit":1,"creditLimit":2}`. The first name holds. A class that knows neither name then wrote them in the other order, and the limit was 2 again.

**Cause.** Only the order says which is the newer. Jackson gives a record its other fields in a `HashMap`.

**Fixed for that map,** which now keeps the stored order. A first attempt reversed it, since Jackson fills it from the end.

**Fixed for a class that sorts the map, or copies it with `Map.copyOf`.** This was first thought impossible, since no later reader can tell. But the run has read the original. It notes the order of each object's carried names, and writes a map with the same names in that order.

**What remains.** The order is still lost if the class reorders its map and also adds or removes a name, or if the run has read the same names in two orders. Nothing then says which stored object the map came from, and a wrong match would reorder a map that was passed on rightly. A record that is read as a plain `Map` and sorted is not covered either.

**Tried and undone.** Failing the read whenever two names differ [shut records that released builds read rightly](upgrade-strands-a-record-with-two-names.md). Following each name by its identity kept the order in a trial, and was not adopted.

**Tests.** The kit's `CarriedOrderTest.aRunPutsCarriedFieldsBackInTheirStoredOrder`. In `NothingIsDroppedTest`: `aCarrierKeepsTheOrderThatTellsWhichNameIsTheNewer`, `aCarrierThatSortsItsMapUndoesNoValue`, and `aCarrierThatSortsItsMapAndAddsToItUndoesNoValue`, which is expected to fail.
