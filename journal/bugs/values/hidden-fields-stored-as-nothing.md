# An object with hidden fields was stored as {}

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A class with only private fields was stored empty if it had any Jackson annotation, or inherited those fields.

**Cause.** The check saw only classes for which Jackson had built no serializer at all, and only their own fields.

**Fix.** It now looks at the fields of the whole hierarchy, and a reply or an effect may not lose them all. A record may lose none, but for those that
are transient or ignored by an annotation: [it is compared with its copy](equal-json-hid-a-changed-record.md).

**Cost.** A stored class must mark a field that it only uses as a cache.

**Test.** `RecordsReadBackTest.anObjectWhoseFieldsAreHiddenIsNotWritten`.
