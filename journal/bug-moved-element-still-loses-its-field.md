# A moved element still lost its field

**Found by** a model, testing from outside.

**How it showed.** An older jar moved an unchanged element into a new element's list, to another list of a map, out of a list that is left out when
empty, or into a field. The field that only the newer jar knew was gone.

**Cause.** An element was seen to leave only a list that still existed, and to arrive only as a direct element of a list.

**Fix.** `Moves` collects all that leaves a place and all that is new in one, at any depth, and matches them by their known fields. If an element is
gone and a like object is new, `put` throws.

**Cost.** That refusal now covers more places. An object that replaces another in a field still counts as that one, edited, unless it equals an
element that has left a list.

**Test.** `RollingJarsTest.aFieldFollowsItsObjectBetweenAnyTwoPlacesOfARecord`, `anElementThatTradesPlacesWithAFieldsObjectKeepsItsOwnFields` and
`aWriteFailsIfAnElementChangesOnItsWayToAField`.
