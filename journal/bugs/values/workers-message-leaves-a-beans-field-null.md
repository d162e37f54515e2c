# A worker's message left a bean's field null

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

A worker's message without `currency` ran a jar's command with null. So did a timer whose input was a `byte[]`.

**Cause.** [The sender's check](message-leaves-a-beans-field-null.md) saw only Java objects. Bytes, which a worker's messages are, went round it.

**Fix.** Bytes for a jar's command pass the same check. The reader still cannot refuse them, since that would strand the timers that earlier releases set. It costs one more reading of the bytes, if the command's class cannot be stored.

**Test.** The kit's `BeanInputsTest.bytesThatLackABeansFieldFailTheSender`.
