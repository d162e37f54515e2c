# A zone ID stayed in a text that its class parsed or checked

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

A timer's time was read as text, and ended in `[Europe/Paris]`. The class had a getter that parses the text, or a constructor that compares equal times. No release had this.

**Cause.** To see where each time went, the reader read the input again with made-up zones. It took the getter's time for one that the input had filled. And if the constructor refused the made-up zones, it still looked for them in the real value, so only the first of the equal times lost its ID.

**Fix.** The second reading is gone, and times are judged by their paths, as in 66d08ff9. It had [broken once before](derived-text-strips-a-times-zone.md), and it ran the application's code on values that nobody sent. That reopens [a rarer leak](zone-leaks-into-text-beside-its-time.md).

**Tests.** In `CarriedTimesTest`: `aTextHasNoZoneIdThoughAGetterParsesIt` and `aTextHasNoZoneIdThoughAConstructorComparesEqualTimes`.
