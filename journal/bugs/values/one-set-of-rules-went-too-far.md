# The first rules for carried values went too far

Status: fixed.

**Found by** a model that tried to break the fixes, before they were released.

| What went wrong | Mended by |
|---|---|
| A provider's "25" euros read as 25 cents, and typed IDs were no maps' keys | Disabling only constructors that compete |
| A message with a null amount ran, and "01067" arrived as 1067 | Reading as strictly as an input, and failing the writer |
| A reply passed over an accessor that masked a card | Using fields only for a command's own input class |
| Flows stuck on a rounding format, a private field in a reply, or a sealed record | Comparing only input classes, and refusing only lookalikes |
| A rename's note showed in maps, broke older nodes, and was left out with a null map | White space in place of a field |
| An `Optional` getter and a back reference were required | Exempting them |
| An event's `metadata` was taken for the map of that name | Doing that only for inputs and replies |
| A route with `is` gave 503 to an event whose field held an object | Not matching it |

**Cause.** Each rule was made for a value that is read as its own class, and was applied to all.

**Fix.** See the table.

**Test.** `NothingIsDroppedTest`, `CarriedValuesTest` and `WebhookSettingsTest.anObjectIsNoneOfARoutesValues`.
