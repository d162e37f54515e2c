# A jar that was deployed during an outage of the archive stayed unarchived

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After detach, deploy and attach, the archive was complete and sound. The restored cluster lacked the jar.

**Cause.** The deployment's failed upload was forgotten, and only the next pruning stored jars, up to 10 minutes later.

**Fix.** A node owes its jars from its start, and after any failure to store them. It uploads no segment until they are stored, so the archive cannot become complete without them.

**Test.** `ArchivedJarsTest`.
