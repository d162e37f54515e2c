# A shared object lost a field

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the fix for shared objects](shared-objects-hang-the-put.md) from outside.

**How it showed.** A customer with `@JsonIdentityInfo` stood in a field that kept only its ID, and then whole in a list. The `put` was confirmed, and its credit read back as 0.

**Cause.** Jackson writes such an object once, as its first field says. The read-back compared it in part there, and then took it as compared.

**Fix.** A pair that was compared in part counts only under that field. So the `put` throws.

**Cost.** None.

**Test.** `HarmlessChangesTest.anObjectThatOneFieldCutsDownMustStillBeWholeInAnother`.
