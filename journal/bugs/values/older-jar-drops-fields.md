# An older jar dropped the fields that it did not know

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** the project itself, as a limit in its manual.

**How it showed.** While a jar rolled out, the old version read a record, changed it and put it back without the new version's fields.

**Cause.** A record is bound to a class, and replaced whole.

**Fix.** A run notes the unknown fields of each object that it reads, and writes them with that object or
[its successor](swapped-object-takes-anothers-fields.md). Naming a field in `@JsonIgnoreProperties` drops it on purpose.

**Cost.** A field that was removed from a class now stays in its records until it is named so. A kept field is not updated with its neighbours.

**Tried and failed.** Refusing every such write was ruled out without being built: a jar that is rolled back could not write any record that its
successor had touched.

**Test.** `UnknownFieldsTest`.
