# A time that was also read as text kept its zone ID there

Status: fixed.

**Found by** a model that tested from outside.

Two fields held one time. The one that was read as text ended in `[Europe/Paris]`, so `OffsetDateTime.parse` failed the timer.

**Cause.** [Zone IDs were dropped](tidy-message-is-stuck-and-zone-leaks.md) by a time's text, so equal times shared one fate. Dropping both had lost a zone, and keeping both leaked one.

**Fix.** The reader gives each of the equal times a zone of its own, reads the document again, and sees which of those zones arrive as text. Only a document with equal times is changed for that reading.

**What failed.** The first fix judged each time by its path, and guessed where a field with an alias had gone. If both fields had aliases, the text kept its ID.

**Test.** The kit's `CarriedValuesTest.oneTimeMayBeReadAsATimeAndAsText` and `soItMayAsAMapsKeyAndItsValue`.
