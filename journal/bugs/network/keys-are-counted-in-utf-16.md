# Keys were counted in UTF-16

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A key of 600 emoji, and a record's name of 40, were refused as too long.

**Cause.** The limits of 1,024 and 64 characters were applied to Java's code units. The API's description counts code points.

**Fix.** Both count code points.

**Cost.** A key may take 4 KiB, where it could take 3. A node of an earlier release refuses such a key while it leads the group.

**Test.** `ValuesTest.aKeysLengthIsCountedInCodePoints` and `OutboxApplicationTest.aNamesLengthIsCountedInCodePoints`.
