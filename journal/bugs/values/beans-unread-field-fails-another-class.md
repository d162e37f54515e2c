# A field that JSON never fills was required

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

No other class could be sent to a command whose bean had `@JsonIncludeProperties`, or a field of a `@JsonIgnoreType`.

**Cause.** The check for null fields worked out for itself which fields are read, and knew only a class's `@JsonIgnoreProperties`. [Senders had begun to use it](message-leaves-a-beans-field-null.md).

**Fix.** It asks Jackson's deserializer which fields that fills. This also covers `@JsonIgnoreProperties` on a field, and clients' inputs.

**Test.** The kit's `BeanInputsTest.aFieldThatJsonNeverFillsIsNotRequired`.
