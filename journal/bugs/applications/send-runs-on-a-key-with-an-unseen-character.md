# `semel send` ran on a key with an unseen character

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A purge of three keys said "3 ran it", and two were not purged. One line began with a byte-order mark, and one ended in a no-break space.

**Cause.** Only controls and plain outer spaces were refused.

**Fix.** A bare line has no character that prints as nothing, and no space but plain inner ones. The error names the line and the character, before anything is sent.

**Test.** `KeyLinesTest`.
