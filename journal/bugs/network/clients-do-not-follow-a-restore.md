# Clients that knew two sites did not follow a restore

Status: fixed.

**Found by** a model that tried to break [the fix that caused it](clients-defect-to-another-cluster.md). No release had it.

**How it showed.** A client with the live and the standby site's addresses never moved after a take-over, even with every old node dead.

**Cause.** Another cluster needed most of the seeds, and half of them led nowhere.

**Fix.** A take-over's map names the clusters that it replaces. A client follows its cluster's successor from any one address, and never returns to an ancestor.

**Rejected.** Counting only the seeds that answer. A client would then move to a stranger while its own cluster restarts.

**Tests.** `SemelClientTest.followsItsClustersSuccessorFromAnyOneSeed`, and its twin in `routing.test.ts`.
