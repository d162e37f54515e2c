# The record checker lives in the tree, and excuses nothing

Status: in force.

**The problem.** Models that had not written Semel built a load, a set of faults and about 150 rules to judge a record. It lay outside the tree, so a later tester's additions were lost with their folder. It also had a list of six rules that failed no run, because open bugs broke them.

| Option | |
|---|---|
| Rewrite it in Java, on the lab | Rejected. Its worth is that it shares no code with Semel and runs the unchanged `semel` command, where the lab wraps each node's disk and network. |
| Copy it, and exempt it from the linters | Rejected: lines of up to 330 characters, and two functions of over 330 lines. |
| Split it by job, and give it types | Chosen. `testing/checker` passes `black`, `pyflakes` and `mypy --strict`. Events stay untyped JSON. |

The list of excused rules is deleted, with the code that read it.

**That the move changed no rule.** On three records of 2221adad, two of them with four restores each, the old and the new code wrote equal verdicts, counts included. All three passed with nothing excused. Of the planted errors, 139 were caught in two records and none was missed; neither record had the events for one, `BR7/P14`. A run with `--lose` failed, as it must.

**The marketplace has its own client and rules** (`--market`), for histories, lists and the order of events. A list is judged under load too: an order enters a state once, so equal reads of its state before and after a listing prove whether it must be there. All 15 planted errors are caught. One was missed at first, because it was planted at a time after the read that should have followed it.

**It is not in `bin/test`.** A run takes 3 minutes, and needs root and loop devices.

**A run of the marketplace failed once, by its own operator.** After three lossy restores every follow-on is unknown, and the operator settled them one at a time, so orders were still moving when the drain's 150 s ended. The lists were exact. It now settles 48 at once, and the same seed passes under the same limits.
