# Shared objects hung a put

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** A record of 558 bytes held students and courses that refer to each other, under `@JsonIdentityInfo`. Its `put` was stopped as hung. With twenty students the handler was barred.

**Cause.** [The comparison with the copy](equal-json-hid-a-changed-record.md) remembered only the objects on its present path, so it walked every path of the graph.

**Fix.** It remembers each pair that was alike, and compares an object's own values before its links, so that a wrong pair from two sets fails at once. It matches such objects in a set by their labels, and no longer by their JSON, which holds the whole graph.

**Cost.** A `put` still throws if a graph's objects are in sets and no value of their own tells any of them apart.

**Test.** `HarmlessChangesTest.anObjectThatOthersShareIsComparedOnce`.
