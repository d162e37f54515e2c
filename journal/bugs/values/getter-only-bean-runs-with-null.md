# A bean with only getters ran with null

Status: open.

**Found by** a model that tested from outside.

A bean had private fields, getters and no setters. An input that lacked a field ran with null.

**Cause.** Jackson fills such a field, but does not count it among those that it can set.

**What failed.** The check took each field that the reader fills, unless its getter gave a value for null. That [refused beans](bean-refuses-inputs-that-the-manual-allows.md) with a field that only the handler fills, whose inputs every release takes. To Jackson both are a private field with a getter. Requiring them would need an upgrade step: mark the handler's fields `@Nullable`.

**Test.** `BeanInputsTest.aBeanNeedsAFieldThatHasOnlyAGetter`. It is expected to fail.
