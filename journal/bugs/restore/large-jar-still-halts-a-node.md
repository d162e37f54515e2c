# The check of a jar's size missed nodes, and struck imports

Status: fixed.

**Found by** a model that tried to break [the fix that caused it](refused-deploy-stops-all-effects.md). No release had it.

**How it showed.** A node with 512 MB and a jar of 250 MiB ran out of memory once it had an archive. `semel backup import` refused a jar that fitted.

**Cause.** One change put the check into the method that another had just taken nodes away from.

**Fix.** The check is in `RunningJars`. A node no longer reads a jar that the archive has, so one that an earlier release archived is not refused either.

**Test.** `RunningJarsTest.aJarThatWouldFillTheHeapIsNotReadForTheArchive`.
