# A null-safe getter failed every put

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** A record's accessor gave an empty list for a null field. Every `put` of one with that field null threw, so an outcome handler failed for
ever after its card had been charged. A `BigDecimal` of 10²⁰ in an `Object` field, and a list of `SimpleEntry`, were refused too. Build e92b62ad stored all three.

**Cause.** The check that a record reads back compared private fields, and the copy's held the getter's default. It also knew no `BigInteger` as a plain
number, and took a map's entry for an object to construct.

**Fix.** A field that is null, empty or 0 may read back as what its getter gives. A getter that changes any other value is still refused. The other two are allowed.

**Cost.** None. A `Calendar` outside UTC and a boxed 0 under `NON_DEFAULT` stay refused, since they do read back as other values. The changelog has the step.

**Test.** `HarmlessChangesTest`.
