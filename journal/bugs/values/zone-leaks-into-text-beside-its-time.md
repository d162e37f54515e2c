# A time that was also read as text kept its zone ID there

Status: fixed.

**Found by** a model that tested from outside.

Two fields held one time. The one that was read as text ended in `[Europe/Paris]`, so `OffsetDateTime.parse` failed the timer.

**Cause.** [Zone IDs were dropped](tidy-message-is-stuck-and-zone-leaks.md) by a time's text, so equal times shared one fate. Dropping both had lost a zone, and keeping both leaked one.

**Fixed in part.** Each is judged by its path in the JSON. A reader may write a field under another path, as with an alias. Such a field counts as text unless an equal time has moved too.

**What remains.** If both fields have moved, both keep the ID, so that no zone is lost. A map's text also keeps it if its key is an equal time.

| Tried | Why it was dropped |
|---|---|
| Giving each equal time a made-up zone, reading the document again, and dropping the IDs that arrive as text | A getter that shows a time as text [stripped the time's zone](derived-text-strips-a-times-zone.md) |
| The same, but dropping only those that arrive as nothing but text | [IDs stayed in text](zone-id-leaks-into-checked-text.md) if a getter parsed it, or a constructor refused the made-up zones |

**Left to try.** Every attempt has inferred from the finished object what each token became. The reader could instead note the tokens that it binds as times, and the IDs of all others be dropped. But an alias, a type ID or an unwrapped part makes Jackson buffer tokens, which lose their offsets, so each would need an identity of its own. This has not been built.

**Fix.** No zone ID is dropped any more. A time with a region goes only to a command of its own class, and otherwise its writer fails. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Test.** `CarriedTimesTest.aRegionForAnotherClassFailsItsWriter` and `soItDoesWhereverItStands`.
