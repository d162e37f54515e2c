# An event dropped a guard of the outbox

Status: fixed.

**Found by** a model, testing from outside.

An empty field that was filled into `expectedVersion` or `notAfter` removed the check, and `at` of 20400101 fired at once.

**Cause.** An event is read leniently, so empty text is null, and any number is seconds.

**Fix.** A route refuses a fill that empties a guard, or gives a time of four to eight digits. Seconds since 1970 still work.

**Test.** `WebhookSettingsTest.aFillDropsNoGuardOfTheOutbox`.
