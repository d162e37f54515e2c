# Requests for deployments queued without limit

Status: fixed.

**Found by** a model, by reading. A test confirmed it.

**How it showed.** While the keeper's loop waited, as it may for a slow archive, every upload, download, check and proposal queued behind it with its body. The server stops counting a request two minutes after its caller has left, so callers that gave up and tried again could use up the heap.

**Cause.** `DeploymentRoutes` gave each request straight to the loop's queue.

**Fix.** At most 64 wait, and the others get 429. A limit in time would free nothing, since only the busy loop empties its queue. A node whose download is refused asks another, or asks again.

**Test.** `DeploymentKeeperTest.onlySoManyRequestsWaitForABusyKeeper`.
