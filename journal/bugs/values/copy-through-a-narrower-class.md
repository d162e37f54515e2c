# A copy through a narrower class drops fields

Status: fixed.

Fixed, with two smaller gaps in [the closed set of types](../../decisions/values/closed-set-of-types.md).

**Found by** a model, as that set was built and then in about 100 hand-made reads and writes.

**How it showed.** After a rollback, a jar read a newer order and put it into a history. A later run deleted the order unread, and the newer fields were gone.

| Option | Verdict |
|---|---|
| A run that met an undeclared field writes nothing | Rejected. A small class is a common view of a large record, and a rollback would stall each handler that only reads the order. |
| **Such a run stores no object of a class that lacked a field** | Built. The codecs meet each record anyway, so it costs one test of an empty map. A new object of that class is refused too, since it may be an edited copy. |

A handler that picks fields into another class, or stores bytes, gets what it asked for. After a fallback for a constant, the class that is refused is the one that `get` was given.

**The smaller gaps.**

- A missing primitive read as 0 in an inner class that is not static, and under `@JsonMerge`. Jackson fills both through a method that was not checked. It also constructs an inner class only if it sees
  a `BeanDeserializer`, so the check now wears one.
- A `TreeSet<T>` in a generic record stored the longs 1 and 2⁴⁰, and could never be read: they came back as an `Integer` and a `Long`. A sorted collection must now declare what it sorts.

**What stays.** A declared field is read as its type, so a `LocalDate` drops a stored time of day and a `Set` drops repeats. Refusing those would shut out inputs that released builds took and stored.
The manual says to give a field a new name when its type changes.

**Tests.** `UndeclaredFieldsTest`, `MissingPrimitivesTest.anInnerOrAMergedObjectIsHeldToTheSameRule` and `RecordsReadBackTest.aSortedCollectionMustDeclareWhatItSorts`.
