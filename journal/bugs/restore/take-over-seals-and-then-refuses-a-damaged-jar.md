# A take-over sealed the old cluster, and then refused a damaged jar

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** One byte of the previous deployment's jar was damaged in the archive. The trial passed, the live cluster was shut out, and no restore would finish.

**Cause.** The trial reads no jars, since a restore can do without them. But only a missing one was passed over.

**Fix.** A damaged jar counts as missing, and the restore says to deploy it again.

**Test.** `RunningJarsTest.aDamagedJarIsReportedAsLacking`.
