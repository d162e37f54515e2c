# A time that was also read as text kept its zone ID there

Status: fixed.

**Found by** a model that tested from outside.

Two fields held one time. The one that was read as text ended in `[Europe/Paris]`, so `OffsetDateTime.parse` failed the timer.

**Cause.** [Zone IDs were dropped](tidy-message-is-stuck-and-zone-leaks.md) by a time's text, so equal times shared one fate. Dropping both had lost a zone, and keeping both leaked one.

**Fix.** Each is judged by its path in the JSON. A reader may write a field under another path, as with an alias. Such a field counts as text unless an equal time has moved too. If both have moved, both keep the ID, so that no zone is lost.

**Test.** The kit's `CarriedValuesTest.oneTimeMayBeReadAsATimeAndAsText`.
