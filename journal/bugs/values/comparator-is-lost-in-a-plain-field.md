# A plain field hid a lost comparator

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A priority queue in a `Queue` field read back in its heap's order. A map that ignored case, in a `Map` field, no longer found its
keys.

**Cause.** Comparators were compared only if the copy was sorted too.

**Fix.** `put` refuses a priority queue that reads back as a plain queue, and a set or map with a comparator that reads back as a plain one. The
natural order and its reverse still pass, since the copy has the same order and finds the same keys.

**Cost.** Nothing tells whether any other comparator agrees with `equals`, so a harmless one is refused too. The handler must copy such a collection
into a `LinkedHashSet` or `LinkedHashMap`.

**Test.** `RecordsReadBackTest.aPlainFieldDoesNotHideALostOrdering`.
