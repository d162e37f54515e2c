# A string for an array got 500

Status: fixed.

**Found by** a model, trying wrong values on each type of field.

**How it showed.** An input got 500, and not 400, if it had a string for an array or an `EnumMap`, or numbers out of range for a `Year` or a `LocalTime`.

**Cause.** Jackson reports the first as a fault of the class, and wraps the second as it wraps a failure of the application's code.

**Fix.** Both count as faults of the input.

**Cost.** None.

**Test.** `ValueJsonTest.blamesTheInputWhereJacksonBlamesTheClass`.
