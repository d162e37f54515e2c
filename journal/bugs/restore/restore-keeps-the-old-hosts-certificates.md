# A restore on new hosts kept the old hosts' certificates

Status: fixed.

**Found by** a model that followed the manual. With the same node IDs on new hosts, `semel certs` said that nothing was missing. The take-over shut the old cluster out, and no client could connect to the new one.

**Cause.** Any certificate that existed was kept, whatever hosts it named.

**Fix.** Where the authority's key is, one that lacks a host of the cluster file is made again. It keeps its old hosts, since in a drill the old node goes on running from the same folder.

**Test.** `CredentialsTest.aNodeOnANewHostIsCertifiedForBoth`.
