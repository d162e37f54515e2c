# A client that started beside another cluster's node could follow that cluster

Status: fixed.

**Found by** a model, reading the clients.

**How it showed.** One seed's address had passed to a node of another cluster. A new Java or TypeScript client sent every command there, and they were confirmed.

**Cause.** [The rule for leaving a cluster](clients-defect-to-another-cluster.md) did not cover the first choice, which was the first routing to arrive.

**A first fix** took the cluster with most seeds, or after a second's wait the one with more than any other. A lone stranger then still won while the client's own nodes restarted. That run looks the same as one in which two of three seeds were retired long ago, and the manual promised that any one node is enough.

**Fix.** The promise went, with the wait and the plurality. A client starts only with a cluster that answers at most of its URLs, or lists them. One live node is still enough, because its routing lists the dead ones.

**Attacks.**
- *A last slash or a capital letter.* It used to cost a second, and would now cost the start, so URLs are compared by host and port. A URL that is given twice counts once.
- *Most seeds lead to survivors of a cluster that a restore has replaced.* They count for its successor, or neither could be chosen.
- *Two other names for nodes, of which one is down.* The client does not start. Resolving names to compare addresses was rejected: an address is just what may have changed hands.

**What no fix can close.** If most URLs have passed to one other cluster, it looks like the right one. With security on, its certificate is refused.

**Test.** `SemelClientTest.starts…`, and "a client starts…" in `routing.test.ts`. The two tests that started from a last seed, after the others had left the cluster, now expect the refusal.
