# A folder that could not be searched withdrew a webhook's secret

Status: fixed.

**Found by** a model that tested from outside.

The folder of an unchanged secret could not be searched for 8 s, and rightly signed events got 401. No release had this.

**Cause.** `TextFile.read` took a file for gone whenever `Files.exists` was false, as it also is when the system cannot tell. [The earlier fix](unreadable-secret-refuses-every-webhook.md) covered only a file that cannot be opened.

**Fix.** It asks `Files.notExists`. Any other failure is an I/O error, which withdraws nothing.

**Test.** `WebhookSettingsTest.theOnlySecretOutlastsAnUnreadableFileButNotAnEmptyOne`, with a link to itself, since root can search any folder.
