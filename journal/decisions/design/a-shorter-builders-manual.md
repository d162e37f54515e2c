# A shorter manual for builders

Status: in force.

**The problem.** The pages on writing an application had become a specification, in which a rule that guards money stood beside a retry's pace. They were rewritten as [the operators' pages](a-shorter-operators-manual.md) were. A sentence stayed if a user must act on it, or could lose money or data by not knowing it.

| Pages, in words by `wc -w` | Before | Aim | After |
|---|---:|---:|---:|
| Start, four pages | 1,844 | 1,800 | 1,853 |
| Build, 15 pages | 18,135 | 10,000 | 10,411 |
| The HTTP API | 1,958 | 1,300 | 1,229 |

Build misses its aim slightly. What is left is mostly examples, the workers' protocol, and the limits of providers' replies.

| What was cut | Where it is |
|---|---|
| Exact types, sizes and rare cases of an API | Its Javadoc or TSDoc, or `openapi.yaml`. The rules for values are in the package comment of `dev.semel.api`. |
| Mistakes that Semel detects: a class that cannot be stored, a bad path or cron expression, a Stripe reply that is not final | Their messages, which already gave the cause |
| Thresholds and paces that no user sets, and cases from old feature levels | A section "Details at 2.0.0" in each mechanism's decision page. These were moved as they stood, and only some were compared with the code again. |
| The export's SQL | `examples/postgres/schema.sql`, which its test loads |
| The protocol's fields that only the libraries for flows use | `typescript/src/transaction.ts` |
| TypeScript twins of Java examples, and repeats of the guarantees | Deleted |

So about half of the cut words were moved, and not saved.

**What following the manual showed.** A model ran the quick start, the outbox, the tutorial, the tickets example and the TypeScript tutorial from the release archive, in one shell and with other ports.

- The TypeScript tutorial failed, because the Java tutorial had left `SEMEL_CONFIG` set to a relative path. Each page's test has a fresh environment, so none could see it. The command now names its cluster file.
- The outbox's page showed a count that holds only if the quick start has not been run, and did not say that an outcome expires.
- The comparison with other systems still said that Semel keeps no history of a flow.

**Rejected.** Merging the small pages would have saved few words, and broken links in the changelog and the journal.
