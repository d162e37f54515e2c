# A numeric time's unit was guessed from its size

Status: fixed.

**Found by** a model that read the manual's warnings as bugs, in the test kit.

An input gave June 1972 in milliseconds, under `@JsonFormat(shape = NUMBER_INT)`. It ran as the year 4384.

**Cause.** Jackson writes that shape as milliseconds, and reads it as seconds. Semel took a number below 10¹¹ for seconds, and any other for milliseconds.

**Fix.** A jar whose input has such a format with no unit is refused. An outcome or a reply had the same guess, so there a whole number under that format fails the read. A duration follows the same rule. Only a stored record is still read by its size, because `put` has checked that it reads back so. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Tests.** `InputClassesTest.aNumericTimeMustNameItsUnit`, and `CarriedTimesTest.anOutcomeTakesNoWholeNumberWhoseFormatNamesNoUnit`.
