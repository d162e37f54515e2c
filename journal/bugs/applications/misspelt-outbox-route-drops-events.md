# A misspelt route dropped its events

Status: fixed.

**Found by** a model, testing from outside.

With `unshedule` in a route, the event got 200, and the timer sent a refund.

**Cause.** Unknown fields of an event are ignored, but those of the outbox's input are the operator's.

**Fix.** The names in `input` and `fill` are checked when the file is read, and again in each run. A field or a value that can match nothing, a route that no event can reach, and a secret such as `$NAME` are refused too.

**Test.** `WebhookSettingsTest.aRouteThatWouldNotDoWhatItSaysIsRefused`. `AcceptedWorkTest.anEventsTransactHasNoUnknownField`.
