# `semel key show` listed a purged key's records

Status: fixed.

**Found by** a model that compared the manual's promises. The API called each list a linearizable read, and the page on erasure admitted this.

**How it showed.** For some seconds after a purge had committed, an operator saw records that queries no longer found.

**Cause.** A purge hides a key's rows at once, and a sweep removes them later. Only handlers' reads asked the purge.

**Fix.** Until the sweep, `KeyRecords` lists only what the purging run wrote. Waiting for the sweep would have been shorter, but delays the operator by seconds.

**Test.** `PurgeTest.anOperatorSeesNoPurgedRecordBeforeTheSweep`.
