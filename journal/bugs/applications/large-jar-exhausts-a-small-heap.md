# Archiving a large jar exhausted a small heap

Status: fixed.

**Found by** a model, [trying leads](../../measurements/checks/leads-of-the-stress-tests.md).

**How it showed.** A node with an archive and a heap of 512 MB ended with `OutOfMemoryError` at the deployment of a jar of 250 MiB.

**Cause.** The archive takes an object whole, and makes an encrypted copy. No budget counted either.

**Fix.** A node with an archive refuses the upload of a jar that is over an eighth of its heap. One that it has already is not read: storing the manifest fails, and says what heap it needs. From 2 GB on, every jar fits.

**Rejected.** Storing a jar in parts needs a new format, which earlier releases could not restore.

**Test.** `RunningJarsTest.aJarThatWouldFillTheHeapIsNotReadForTheArchive`.
