# A worker's emoji counted threefold, and its oversized answer passed for an outage

Status: fixed.

**Found by** a model, testing from outside.

A record of 100,000 emoji, which is 400 KB, got 413. A decision of 9 MiB got 429, "down or too slow", at every try.

**Cause.** The record was stored with each emoji as two escapes. An answer over 8 MiB was taken for a broken connection.

**Fix.** A record holds the four bytes. Calls and messages keep their spelling, on which generated keys depend. A single run whose answer is cut gets 413.

**Tests.** In `WorkerClientTest`: `anAnswerThatIsTooLargeFailsItsRun` and `anEmojiIsStoredInFourBytes`.
