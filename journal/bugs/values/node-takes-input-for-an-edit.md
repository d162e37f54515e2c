# A node took a command's input for an edit

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** An older jar replaced a verified bank account with one from its input, and the new account was verified. With another holder it got 500. The test kit did neither.

**Cause.** A node binds a jar's input inside the handler's guard, in code of its own that did not note the value as one from outside.

**Fix.** The node and the test kit call one method.

**Cost.** An input that is put as a whole record replaces it on a node too, even after a `get`, as in e92b62ad.

**Test.** `ApplicationsTest.aJarsInputTakesNoUnknownFieldsOfTheObjectThatItReplaces`.
