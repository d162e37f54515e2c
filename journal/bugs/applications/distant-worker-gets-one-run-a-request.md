# A distant worker got one run in each request

Status: fixed.

**Found by** a model, testing from outside.

Each answer took 0.6 of the timeout, and half of 100 commands a second got 429.

**Cause.** Requests halved at each answer that took over half the timeout, even if that made them no faster.

**Fix.** They halve beyond the middle between the worker's quickest answer and the timeout. The quickest is learnt anew once requests have shrunk to one run.

**Test.** `WorkerClientTest.requestsStayLargeAtADistantWorker`.
