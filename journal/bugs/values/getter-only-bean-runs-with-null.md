# A bean with only getters ran with null

Status: fixed.

**Found by** a model that tested from outside.

A bean had private fields, getters and no setters. An input that lacked a field ran with null.

**Cause.** Jackson fills such a field, but does not count it among those that it can set.

**What failed.** The check took each field that the reader fills, unless its getter gave a value for null. That [refused beans](bean-refuses-inputs-that-the-manual-allows.md) with a field that only the handler fills, whose inputs every release takes.

**Two classes that look alike.** Each has a private field with a getter, which Jackson would fill. In one the input must give it, and in the other the handler assigns it. Only the handler's code tells which.

**So it is for a private field with only a setter.** Jackson cannot read it back, and its setter looks like [one for an old name](beans-idle-field-makes-an-old-name-required.md), which an input may leave out.

**Left to try.** No rule spares the one class and checks the other. Both could be refused, with an upgrade step: mark what may be absent `@Nullable`. That breaks programs which every release runs rightly.

**Fix.** A command takes no bean, and its jar is refused. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Test.** `InputClassesTest.aBeanIsRefusedWithEveryOtherFault`.
