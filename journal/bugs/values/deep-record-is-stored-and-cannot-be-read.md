# A deep record was stored, and could not be read

Status: fixed.

**Found by** a model, testing from outside.

A record of 990 levels was confirmed, and each `get` overflowed the stack.

**Cause.** `put` allows 1,000 levels, and Jackson needs more than a default stack for them.

**Fix.** Loops have stacks of 8 MiB, of which only the used part takes memory. A lower limit would have left such records shut, and refused others that work.

**Test.** `DeepRecordTest`.
