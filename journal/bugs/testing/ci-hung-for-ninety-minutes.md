# CI ran for ninety minutes, and named no job

Status: open.

**Found by** CI, on the work that followed level 12. Its last line was `testing/simulator passed in 553 s`, and the limit of 90 minutes ended it. Only the end of its log was kept.

**Why nothing stopped it.** No job, and few tests, had a limit, and a job prints nothing until it ends. Several waits of the lab had none either: `Patient.ask` retried for ever, the audit waited while a load answered but did not advance, and `Trial` waited for its script.

**What is fixed.** Nothing can hang now.

| What | Limit | Then |
|---|---|---|
| A request of the flows' audit | 3 minutes | It throws, with the call and its last failure |
| A stream of records that stands still | Twice the patience | The audit throws, and names the stream |
| Preparing, ending or draining a load | 30 times the patience | The same |
| A short scenario's load; its script after the audit | 9; 10 minutes | The script's stack |
| A test | 12 minutes | It is interrupted, with a dump of its threads |
| A job; all jobs | 20; 40 minutes | Its log and the stacks of its JVMs are printed, and its processes are killed |
| `.ci/run` | 45 minutes | It is killed |

`testing/job-limits` hangs a JVM under `bin/jobs.sh`, and checks the verdict, the log, the stack and the kill. The lab's own limits have no test.

**What is open: the cause.** The hung job was `testing/lab`, a job for the frozen data that only that work had, or `server`.

| Guess | What was tried | Result |
|---|---|---|
| A group that never served again, in `random`, `restore` or `upgrade` | That tree's whole CI again, beside other work at a load of 60 to 120 | It passed in 1,400 s: the lab in 550 s, the frozen data in 742 s, `server` in 58 s |
| Mavens that wait for each other's downloads | Ten cold downloads by two Mavens of 32 threads | No hang, but [a real race](maven-leaves-an-empty-jar.md) |

The job for the frozen data is not kept. If the hang returns, the stacks will name it.
