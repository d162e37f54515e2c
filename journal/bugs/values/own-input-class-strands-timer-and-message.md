# A command could not read an object of its own input class

Status: fixed.

**Found by** a model, testing from outside.

A timer and a message stuck if their input had a helper such as `isPartial()`, a sealed interface, or a null.

**Cause.** They were read by the rules for clients.

**Fix.** Their reader knows helpers' fields, sealed types and `NaN`. A null that the class does not allow fails the run that writes it.

**Test.** `CarriedValuesTest.aClassReadsWhatItIsWrittenAs`. `CarriedValuesTest.anInputThatItsOwnCommandCannotReadFailsTheSender`.
