# A message turned false into true

Status: fixed.

**Found by** a model, testing from outside.

Under `NON_DEFAULT`, a fee of 0 and `capture=false` arrived as their defaults, 30 and true. Carried fields did not arrive.

**Cause.** Timers, messages and replies were written for outsiders, and read as clients' inputs.

**Fix.** They are written by the codec of `put`. See [One set of rules](../../decisions/values/one-set-of-rules.md).

**Test.** `CarriedValuesTest.zerosAndCarriedFieldsArrive`. `GeneratedClassesTest.aValueArrivesEqual`.
