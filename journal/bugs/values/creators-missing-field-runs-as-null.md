# A field that a creator renames ran as null

Status: fixed.

**Found by** a model that tested from outside.

An input, an event and a message lacked `amount_refunded`, which a creator puts into `amountRefunded`. All ran with null.

**Cause.** The check looks at the finished object, and such a property has no field or getter of its own name.

| Tried | Why it was dropped |
|---|---|
| Requiring every such property (considered, not built) | It would refuse a creator that gives a default, and a setter for an old name |
| Failing if the JSON lacks it and any field that no other property sets is null | [An unrelated field](beans-idle-field-makes-an-old-name-required.md) made whole inputs fail |
| The same, for a creator's parameters and final fields only | It [refused a creator's default](bean-refuses-inputs-that-the-manual-allows.md) when another, `@Nullable`, parameter was absent |

Both attempts guessed which field a parameter fills, and only the creator's code knows that. To Jackson, a creator that stores its parameter and one that gives it a default are the same.

**Left to try.** Only the first row, with an upgrade step: mark a parameter that has a default `@Nullable`. That breaks programs which every release runs rightly. Meanwhile `@JsonSetter(nulls = Nulls.FAIL)` on the parameter refuses such an input, as `jacksonsAnnotationClosesTheGapsOfACreator` shows.

**Fix.** A command takes no bean, and its jar is refused. So is a record with a creator that is not its canonical constructor, which had the same gap. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Test.** `InputClassesTest.aRecordThatIsReadAsABeanIsRefused`.
