# An unreadable secret refused every webhook

Status: fixed.

**Found by** a model that tested from outside.

A webhook's only secret was unchanged, but its file could not be read. After five seconds every event was refused. No release had this.

**Cause.** An I/O error counted as an empty file.

**Fix.** As for token files, it withdraws nothing.

**Test.** `WebhookSettingsTest.theOnlySecretOutlastsAnUnreadableFileButNotAnEmptyOne`.
