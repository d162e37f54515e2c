# A bean with only getters ran with null

Status: fixed.

**Found by** a model that tested from outside.

A bean had private fields, getters and no setters. An input that lacked a field ran with null.

**Cause.** Jackson fills such a field, but does not count it among those that it can set.

**Fix.** The check takes each field that the reader fills. A getter that gives a value for a null field still excuses it, since it may fill that at its first use.

**Test.** `CarriedValuesTest.aBeanNeedsItsFieldsAndElementsHoweverTheyAreSet`.
