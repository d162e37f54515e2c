# Testing the modules side by side

Status: in force.

**The problem.** The suite took 22 to 24 minutes on 32 cores, and used few of them. Maven tests a module only after every module that it depends on, so the engine, the server, the command line and the lab ran one after another.

| Option | Result |
|---|---|
| A Maven extension that starts a module once its dependencies are packaged | The artifact could not be fetched here, so it was not tried |
| `mvn install`, and then one Maven for each module | Leaves snapshots in the user's repository, which two checkouts share and later builds take in silence |
| One Maven for each module, on `target/classes` | The lab's tests need the jars, to hide one from the nodes |
| **One Maven for each module, with `jar:jar` before `surefire:test`** | The jars are up to date, so that goal writes nothing, and only tells Maven where they are |
| Error Prone in the build that the tests wait for | It had reached the engine after 164 s on a busy machine. A plain build takes 15 to 38 s. |
| **Error Prone on a copy, beside the tests** | A warning no longer hides the tests' results either |

Tests with no clock run at low priority, so that those with real nodes are not starved. The seeds get a quarter of the cores, and the longest scenario starts first. The suite also gained an upgrade from the previous release under load, a short run of the peers, and a check that planted mistakes apply.

| Run | Other work on the machine | Time | Failed by starvation |
|---|---|---|---|
| First | Eight builds and their clusters; a load average of 180 | Stopped after 17 minutes | Five tests |
| Second | Four builds, and seeds | 15 minutes | One, on a 503 |
| Third | Two builds, and seeds at low priority | 17 minutes | One: each primary fell silent before its bar of a stuck handler had committed |

**A wrong guess** was that low priority would shield the tests with real nodes. Both later runs lost a test of `cli` to a node that stood still. So `cli` now runs last and alone, on twice the forks. So does `server`, after a fourth run of 15 minutes in which a fence's timeout of 1 s ran out beside the other modules' starts. No test's limits changed.

## The releases' data runs beside the lab

`cli` was timed by class on four forks and eight shared cores, with a load average of 100 and for some minutes 450. So only the proportions count. Its classes took 6,300 s in all, and 112 minutes of CPU.

`FrozenDataTest` and `FrozenArchiveTest` took 745 s and 397 s. Their 43 runs take turns at one port, since a frozen idempotency key is bound to its address. So they form one chain, which each release lengthens, and one of their two forks only waits. The last column replays the measured times on eight forks; the whole suite was not run.

| Option | Verdict | `cli` |
|---|---|---|
| As it was | | 867 s |
| **The two classes on one fork, beside the lab** | All 43 passed under that load. | 742 s |
| Also the longest classes first | Surefire orders by time only from a file that it rewrites. The gain came from two classes that the worst load had stretched. | 648 s |
| All of `cli` beside the lab | Two tests failed under that load: a stuck handler left two runs behind in place of one, and two nodes did not answer a `pause`. | Not tried |
| One listener for several specimens | It could not tell whose a wrong key is, and finding wrong keys is its job. | Not tried |

**The aim of 12 minutes is missed.** The lab takes about nine, and `server` and `cli` follow it. `grow` alone takes six, and `cli`'s CPU alone fills 32 cores for three and a half. So scheduling cannot get there without starving nodes. What is left is to shorten `grow`'s cool-down, and to start fewer JVMs. A small machine runs one module at a time, which was not tried.
