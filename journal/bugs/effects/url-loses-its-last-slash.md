# Calls to a URL with a last slash went to the path without it

Status: fixed.

Fixed. **Found by** a model, testing from outside.

**How it showed.** With `url = "…/hooks/orders/"` and effects with no path, calls went to `/hooks/orders`. A redirect left them in doubt, and another route's 200 would have passed for success.

**Fix.** The logged address of such a URL ends with a slash, and a call with no path gets one if its effect's mark does. An effect that an earlier release left in doubt has the old mark, so it is repeated exactly where it first went.

**Other options.** Hashing the slash into the address would make every such effect unknown at the upgrade. Adding the slash to every call could act twice at a service that keeps its keys by path.

**Test.** `TrueOutcomeTest.anEffectInDoubtKeepsItsPathWhenTheUrlGainsALastSlash`.
