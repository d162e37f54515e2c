# A long answer withdrew the call that it was to fill

Status: fixed.

**Found by** a model, testing from outside.

After an answer of 70 KB, a capture was withdrawn with "it is not JSON".

**Cause.** Only 64 KiB of an answer are kept, and those were parsed as a whole.

**Fix.** A fill takes the fields that end before the cut. For another, the reason says that the answer was cut.

**Test.** `AcceptedWorkTest.aFillTakesTheFieldsThatAreWholeInAnAnswerThatWasCut`.
