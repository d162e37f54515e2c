# A class that reorders its other fields can undo an older jar's value

Status: fixed.

**Found by** the model that fixed [the undone zero](rename-without-the-map-undoes-a-zero.md), in a unit test.

After a rename that was not noted, and a rollback, the older jar writes `{"limit":1,"creditLimit":2}`. The first name holds. A class that knows neither name then wrote them in the other order, and the limit was 2 again.

**Cause.** Only the order says which is the newer. Jackson gives a record its other fields in a `HashMap`.

**Fixed for that map,** which now keeps the stored order. A first attempt reversed it, since Jackson fills it from the end.

**Fixed for a class that sorts the map, or copies it with `Map.copyOf`.** This was first thought impossible, since no later reader can tell. But the run has read the original. It notes the order of each object's carried names, and writes a map with the same names in that order.

**What remains.** The order is still lost if the class reorders its map and also adds or removes a name, or if the run has read the same names in two orders. A map that has lost a name can even take another object's order. A record that is read as a plain `Map` and sorted is not covered either.

| Tried | Why it was dropped |
|---|---|
| Failing the read whenever two names differ | It [shut records that released builds read rightly](upgrade-strands-a-record-with-two-names.md) |
| Refusing the `put` of a copied map that matches no single order | The class cannot know whether two names are one field. So this refused a `Map.copyOf` of `size` and `colour`, which two clients had given in different orders. |
| Making each name that is read a string of its own, and following it by its identity (ca80ad7e) | It passed every test but the plain map's. A model then broke it twice on real processes. A class that seeded its map with a literal key lost an order that had been kept. And the notes grew with every read, so 12,000 reads of a 20 KB record filled a heap of 400 MB and halted two nodes. |

**Left to try.** Identity and sets of names together passed the seeded case too, but would need a bound on their notes. The readers of plain maps could note their keys, which would slow every such read, and reorder maps that handlers have sorted on purpose.

**Fix.** The order means nothing now: two values that differ fail the read. Every class notes its renames, so an older jar writes no second name. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Test.** `TwoNamesTest.twoValuesFailTheReadHoweverACarrierHasOrderedThem`, and `AlternatingJarsTest`.
