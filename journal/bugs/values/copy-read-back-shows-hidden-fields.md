# A copy that was read back showed the fields that it left out

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** A run put an order's `Head` as a receipt, and got that as a map or a wider class. It stored the order's card number in the receipt, or replied with it.

**Cause.** A `get` of a copy had every field that might yet move there. Once a class bound one, it was the value's own.

**Fix.** Unknown fields [no longer go to another record](moves-drop-newer-fields.md).

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Tried and failed.** Showing a `get` only the fields that its class left unknown cured it, but made some moves fail.

**Test.** `SeveralReadsTest.aCopyThatIsReadBackShowsNoFieldThatWasLeftOutOfIt`.
