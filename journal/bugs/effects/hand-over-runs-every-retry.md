# A hand-over ran every waiting outcome first

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With a thousand outcomes queued for a handler of 5 ms, a stopping primary ran them for 4.7 s and exited without handing over. Each stop left a few at-most-once effects unknown. Build e92b62ad fails to hand over too.

**Cause.** The last step before a hand-over had no limit on its time for outcomes.

**Fix.** It has 100 ms. Third parties' answers that are left are logged.

**Cost.** The next primary asks a fenced receiver for the answers that are left.

**Tried and failed.** Logging only at-most-once answers, as before, [dropped keyed refusals](planned-stop-drops-keyed-declines.md).

**Test.** `ManyStuckTest.aHandOverDoesNotRunThemAll`.
