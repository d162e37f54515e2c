# A field that a creator renames ran as null

Status: fixed.

**Found by** a model that tested from outside.

An input, an event and a message lacked `amount_refunded`, which a creator puts into `amountRefunded`. All ran with null.

**Cause.** The check looks at the finished object, and such a property has no field or getter of its own name.

**Fix.** If the JSON lacks such a property, and the object is left with a null [final](beans-idle-field-makes-an-old-name-required.md) field that no other property sets, the binding fails. Requiring every such property was rejected: it would refuse a creator that gives a default, and a setter for an old name.

**Test.** `CarriedValuesTest.aBeanNeedsItsFieldsAndElementsHoweverTheyAreSet`.
