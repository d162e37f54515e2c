# An emptied token file revoked nothing

Status: fixed.

**Found by** a model that listed the manual's caveats. Unit tests showed it.

An operator who emptied or deleted a token file, or commented a leaked token out, left that token working until a restart. So it was for a webhook's only secret.

**Cause.** A bad file changed nothing, so that one which is being written locks nobody out. Nothing bounded that time.

**Fix.** After five bad readings in a row, a token that the file no longer holds is withdrawn. One that it still holds beside a malformed line stays. A file that cannot be read at all still changes nothing, since that says nothing of its content.

**What failed.** Recording an emptied `operator.token` as withdrawn for ever [locked a node out](shredded-operator-token-locks-a-node-out.md).

**Tests.** In `TokensTest`: `aFileThatStaysBadWithdrawsTheTokensThatItHasLost` and `anOperatorsTokenThatIsShreddedMakesWayForItsDigest`. `WebhookSettingsTest.theOnlySecretOutlastsAnUnreadableFileButNotAnEmptyOne`.
