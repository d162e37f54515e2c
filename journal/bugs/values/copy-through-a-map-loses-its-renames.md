# A copy through a Map loses its record's renames

Status: accepted as a limit.

**Found by** a model that did not write the rule, in the test kit.

A newer jar stores `b`, with the alias `a`. A run reads that record as a `Map`, or as a class that only carries the field, and puts it under another name. After a rollback, the older jar reads `a` as null there. The value is still stored, and a class that does not carry it cannot replace the record. At b3d71c79 most renames did this with no copy at all.

**Cause.** A run keeps a record's notes by its name, so the copy is a new `Map`, which has none. A copy as the record's own class or as a `byte[]` keeps them.

**Two runs that look alike.** One run reads the record and puts an edited copy of it elsewhere. Another reads it and puts an unrelated map that also has a field `b`. Semel sees the same calls and the same bytes. To give the second the notes would make a class with an optional `a` read that `b`, which is as wrong. Following the map's identity would mend only the copy that is not edited by way of a new map.

[The manual](../../../docs/records.md#changing-a-records-class) and [the guarantees](../../../docs/guarantees.md#what-earlier-releases-did-not-record) now say so.
