# A node restarted with a misspelt table for the outbox

Status: fixed.

**Found by** a model that tested c78b9353 from outside. No release had it.

A cluster that ran only the outbox was rolled with `[settings.Outbox]`. Every node started, and every call got a final 400.

**Cause.** [A fix for a first jar's settings](first-jars-setting-stops-a-restart.md) let such a node start with any unread table. It had also taken this very case out of an existing test.

**Fix.** That fix is undone, so the first node exits and names the table.

**Test.** The case `settings.outbux` in `NodeJarsTest`.
