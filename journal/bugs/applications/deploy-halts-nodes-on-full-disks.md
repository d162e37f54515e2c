# Deployments halted nodes whose disks were full

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** On disks that clients had filled, three or four jars of 200 MiB took the whole reserve. Two nodes of three then halted with 70.

**Cause.** A jar was written with no look at the free space, and the part of a failed one stayed. Unused jars were deleted only by a later deployment.

**Fix.** Each part, from an operator or a peer, is refused unless the rest of the jar leaves 256 MiB free. A jar of under a sixteenth of the free space is always taken, since it may be the one that deletes records. A failed part is deleted, and a node looks for jars that have been unused for an hour once a minute.

**Test.** `JarFilesTest`.
