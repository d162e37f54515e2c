# A client's `metadata.order` set the field `order`

Status: fixed.

**Found by** a model, testing from outside.

An input with no `order`, but with one inside an object named as the class's `@JsonAnySetter` map, was taken. It used to get 400.

**Cause.** The fix that reads such an object as the map's entries lifted all of them, guessing that none would have a declared name.

**Fix.** An entry with a declared name or alias is refused as a duplicate.

**Test.** `NothingIsDroppedTest.anEntryOfTheMapOfOtherFieldsSetsNoDeclaredField`.
