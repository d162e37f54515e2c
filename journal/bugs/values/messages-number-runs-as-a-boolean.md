# A message's 1 or "true" ran as a boolean

Status: fixed.

**Found by** a model, testing from outside.

Such a message used to be stuck until a jar fitted it.

**Cause.** The reader that messages got in order to arrive equal allows coercion. It had been narrowed for numbers and text, and booleans were forgotten.

**Fix.** They are refused too. An input of the command's own class whose `@JsonFormat` writes a boolean so is read back at once, so that its sender fails.

**Tests.** `NothingIsDroppedTest.aMessagesNumberOrTextIsNoBoolean` and the kit's `CarriedValuesTest.aBooleanThatIsWrittenAsANumberFailsTheSender`.
