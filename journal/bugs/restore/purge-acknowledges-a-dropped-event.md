# A purge made a dropped event count as taken

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A restore with `--at` dropped an event and a command, and their key was then purged, as the manual advises. The event's next delivery got 200, and the command's retry got 410 "this command has run". The state held the writes of neither.

**Cause.** A restore leaves a record with the status 409 for each dropped command. A purge took that for an answer, and blanked it to 410. A record's state was only its status code.

**Fix.** A record has a kind: stored, purged or dropped. A dropped one is a 409 with no op, which no handler can produce, so no bytes change. A purge keeps it dropped and removes only its fingerprint. Keeping every 409, as first proposed, would have kept handlers' own conflicts with their text. The 410 now says "has been answered", since the purged answer may have been a refusal.

Below feature level 8 the fingerprint stays too, since a primary of level 7 would answer 422 without it.

**Test.** `AnswerKindsTest.whatARestoreHasDroppedStaysDroppedAfterAPurge`.
