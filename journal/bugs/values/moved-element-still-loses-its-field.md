# A moved element still lost its field

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** An older jar moved an unchanged element into a new element's list, to another list of a map, out of a list that is left out when
empty, or into a field. The field that only the newer jar knew was gone.

**Cause.** An element was seen to leave only a list that still existed, and to arrive only as a direct element of a list.

**Fix.** An object is followed to any place, by [its instance or its known fields](swapped-object-takes-anothers-fields.md).

**Cost.** `put` throws if an object is gone and a new one may or may not be its edited version.

**Test.** `UnknownFieldsTest.aFieldFollowsItsObjectBetweenAnyTwoPlacesOfARecord`, `anElementThatTradesPlacesWithAFieldsObjectKeepsItsOwnFields` and
`anElementThatChangesOnItsWayToAFieldKeepsItsFields`.
