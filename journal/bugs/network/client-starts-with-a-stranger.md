# A client that started beside another cluster's node could follow that cluster

Status: open.

Open only if no node of its own cluster answers within the first second or two.

**Found by** a model, reading the clients.

**How it showed.** One seed's address had passed to a node of another cluster. A new Java or TypeScript client sent every command there, and they were confirmed.

**Cause.** [The rule for leaving a cluster](clients-defect-to-another-cluster.md) did not cover the first choice, which was the first routing to arrive.

**Fix.** A cluster has the seeds that give it or that its routing lists. A client starts with one that has most of them, which the first answer usually shows. Otherwise it waits for the other seeds, and takes the cluster that has more than any other. With a tie, calls fail as `unreachable`, and say why.

**Cost.** If most seeds are not in the routing and one is silent, the first call waits 1 s in Java and 2 s in TypeScript.

**Why there is no fix for the rest.** In one run, two of three seeds were retired long ago, and the third leads to the right cluster. In another, those two are restarting, and the third is a stranger. The client sees the same in both, and the manual promises that any one node is enough. With security on, a stranger's certificate is refused.

**Test.** The four `SemelClientTest.starts…` tests, of which `startsWithNoStrangerWhileItsOtherSeedsAreDown` is expected to fail, and "a client starts…" in `routing.test.ts`.
