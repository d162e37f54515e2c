# Two ignored helpers dropped their fields again

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing the read-back's fixes from outside.

**How it showed.** A `put` was confirmed without a field, if its class had a second setter from an ignored generic one, or an ignored `isPaid()` for an `AtomicReference<String> paid`.

**Cause.** [The exceptions for a field's own accessors](ignored-own-getter-fails-the-put.md) were too wide.

**Fix.** The exception for overrides is gone, and only an `AtomicReference<Object>` may have any getter.

**Cost.** A true override of an ignored generic setter is refused again.

**Test.** `AccessorsTest.butHelpersThatResembleThoseStillHideNoLoss`.
