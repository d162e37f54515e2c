# A node that refused a new authority could no longer forward

Status: fixed.

**Found by** a model, replacing TLS files under running nodes.

**How it showed.** One node's `ca.pem` is overwritten with another cluster's. The node warns that it keeps its earlier files, and goes on replicating. But a command that it must forward on a new connection gets 503, "unable to find valid certification path".

**Cause.** [The watch](../../decisions/network/tls-files-are-read-again.md) judged that file twice: with the node's certificate for the replication port, and alone for calls to other nodes' HTTP ports. Alone, any authority is sound. Those calls carry tokens, so they also trusted an authority that the node had refused.

**Fix.** The file is judged once, and the calls get the authorities that the node has taken.

**Test.** `TlsRenewalTest.nodesThatRefuseAnotherAuthorityStillForwardToEachOther`.
