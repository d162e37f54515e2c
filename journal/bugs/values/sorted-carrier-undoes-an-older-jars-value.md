# A class that reorders its other fields can undo an older jar's value

Status: open.

**Found by** the model that fixed [the undone zero](rename-without-the-map-undoes-a-zero.md), in a unit test.

After a rename that was not noted, and a rollback, the older jar writes `{"limit":1,"creditLimit":2}`. The first name holds. A class that knows neither name then wrote them in the other order, and the limit was 2 again.

**Cause.** Only the order says which is the newer. Jackson gives a record its other fields in a `HashMap`.

**Fixed for that map,** which now keeps the stored order. A first attempt reversed it, since Jackson fills it from the end.

**Fixed for a class that sorts or copies the map, whatever else it adds or removes.** This was first thought impossible, since no later reader can tell. But the run has read the original. Each carried name is a string of its own, which every copy of the map shares. `put` knows it by its identity, and writes the names of one stored object in that object's order.

**What remains.** A record that is read as a plain `Map` and sorted loses its order. So does a sorted map of other fields whose keys the class has rebuilt as new strings.

| Tried | Why it was dropped |
|---|---|
| Failing the read whenever two names differ | It [shut records that released builds read rightly](upgrade-strands-a-record-with-two-names.md) |
| Matching a map to a stored object by its set of names | It missed a map that had gained or lost a name, and names that were read in two orders. A map that had lost a name could even take another object's order. |
| Refusing the `put` of a copied map that matches no single order | The class cannot know whether two names are one field. So this refused a `Map.copyOf` of `size` and `colour`, which two clients had given in different orders. |

**Left to try.** The readers of plain maps could note their keys too. That would slow every such read, and reorder maps that handlers have sorted on purpose.

**Tests.** The kit's `CarriedOrderTest`, whose `aPlainMapThatIsSortedUndoesNoValue` is expected to fail. In `NothingIsDroppedTest`: `aCarrierKeepsTheOrderThatTellsWhichNameIsTheNewer`, `aCarrierThatSortsItsMapUndoesNoValue` and `aCarrierThatSortsItsMapAndAddsToItUndoesNoValue`.
