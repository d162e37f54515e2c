# A flood of `/healthz` or `/metrics` starved `/healthz`

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Under h2load, a balancer's health check took 5 to 12 s.

**Cause.** Each request queued a task of its own on one thread, and each task built a whole status.

**Fix.** All requests for one route that come before its task begins share that task's response. So a route has one task queued at
most, and no answer is older than its request.

**Cost.** None.

**Test.** `AdminRoutesTest`.
