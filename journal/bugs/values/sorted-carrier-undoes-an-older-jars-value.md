# A class that reordered its other fields could undo an older jar's value

Status: fixed.

**Found by** the model that fixed [the undone zero](rename-without-the-map-undoes-a-zero.md), in a unit test.

After a rename that was not noted, and a rollback, the older jar writes `{"limit":1,"creditLimit":2}`. The first name held. A class that knows neither name then wrote them in the other order, and the limit was 2 again.

**Cause.** Semel took the order of the two names for their age. It is not: a class may sort its map or [declare it first](field-after-others-loses-its-update.md), and the first value may be [a default](constructors-default-undoes-a-renamed-field.md).

**Fix.** If two names of a field differ, and neither is null, the read fails and names both. The older jar never saw the other value, so nothing shows that its own should hold.

| Tried | Why it failed |
|---|---|
| Looking up the stored order by the set of names | It missed an added name, and two objects with the same names |
| Following each name by its identity, and noting when a plain `Map` lost its order | It worked, but only for order. The two other cases remained. |
| Noting the renames of every class with an alias, so that an older jar finds the value | It changes the bytes of plain classes, on which generated keys can depend |

**Cost.** A record whose renamed field an older jar changed used to read with that value, if it was no default. It now fails until a jar reads it as a `Map` and keeps one name. That needs a newer class with no `@JsonAnySetter` map, an older one with it, and a rollback.

**Tests.** In `NothingIsDroppedTest`: `twoNamesOfAFieldThatDifferFailTheReadInEitherOrder` and `aValueBesideAFieldWhoseRenameWasNotNotedFailsTheRead`.
