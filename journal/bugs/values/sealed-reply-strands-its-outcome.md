# A sealed reply stranded its outcome

Status: fixed.

**Found by** a model, testing from outside.

A wallet was debited, and the outcome handler kept throwing "known type ids = []".

**Cause.** Only the mapper for records found a sealed type's subtypes.

**Fix.** All mappers share `ValueAnnotations`.

**Test.** `CarriedValuesTest.aClassReadsWhatItIsWrittenAs`.
