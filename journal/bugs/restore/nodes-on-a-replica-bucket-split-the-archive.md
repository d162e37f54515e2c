# Nodes on a replica in another bucket split the archive

Status: fixed.

**Found by** a model that tried to break [the logged origin](../../decisions/restore/the-named-storage.md).

**How it showed.** Nodes were restarted with the `url` of a replica at the same endpoint, which kept the objects' times. Calls went on, the original restored as complete, and a call acted twice.

**Cause.** The origin leaves out the `url`, since nodes may mount one folder at different paths. For a bucket, that left only a time and the endpoint.

**Fix.** A bucket's origin has its name and prefix.

**Test.** `OriginTest.aReplicaInAnotherBucketOrFolderOfOneServerHasAnotherOrigin`.
