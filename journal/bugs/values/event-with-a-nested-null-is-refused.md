# An event with a nested null was refused

Status: fixed.

**Found by** a model, testing from outside.

A null in a `List<Map<String, Object>>` or a `@Nullable String[]` got 503 at every delivery.

**Cause.** [Events had come to need an input's fields](event-without-an-amount-is-taken.md). That rule wanted `@Nullable` at every depth, and knew no arrays.

**Fix.** For an event, a timer or a message, one depth that is `@Nullable` or `Object` is enough. Jackson has one rule for a whole field, so its other depths then take nulls too. Arrays count everywhere. At first that refused a client's null for a `@Nullable` array within a map.

**Test.** The kit's `CarriedValuesTest.anEventOrAMessageMayHoldANullAtTheDepthThatAllowsIt`.
