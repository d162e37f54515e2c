# One command checks a cluster before its upgrade

Status: in force.

Feature level 12 replaces guesses with refusals: of jars that choose keys, of beans, of unread settings, of forks. A user who met those one at a time, in the middle of a roll, would have half a cluster that runs no application. The changelog lists the steps, but nobody can tell from a list which of their hundred classes it means.

`semel check-upgrade` is the new build's command, run against the old nodes. It sends only `GET` requests that level 11 has.

| Choice | Why | What lost |
|---|---|---|
| It fetches the deployed jars | The cluster file's `applications` may be many deployments old | Reading those files, which it does only if no node answers or nothing is deployed |
| It calls a deployment's own checks: `JarFindings`, `InputShapes` through `Handlers`, and `SettingsFindings` | Two lists of rules would drift apart | Asking a node's `/v1/deployment/check`: an old node lacks the rules, and the upload would change its disk |
| It goes on past each refusal | A jar with a chosen key also has beans and settings | Catching a deployment's exception, which shows one kind at a time |
| It runs `register` | Only that says which classes commands take, and which settings are read | Reading the bytecode, which fails at the first loop or helper |
| A secret that this machine lacks is passed as written | Most applications only keep its text | Failing. If `register` then throws, that is reported as not checked. |
| What depends on a handler's use of a class is a point to review, and needs `--reviewed` | A getter matters only if its class is stored and someone reads that field | Exiting with 0, which hides a break; or failing for good, which no mending could end |

## Attacks

| Attack | Answer |
|---|---|
| A node is down, a group has no primary, or a page of calls fails | Each is "not checked", and the command fails. |
| The user checks mended jars, and forgets to deploy them | It fails while other jars run. |
| A chosen key is a UUID of version 4 | The old API shows only the key, so this cannot be told. The report counts such calls, and says so. |
| A chosen key comes after the first page | It reads every page. |
| A fat jar's libraries fill the report | Classes are reviewed only within the first two parts of an application's package, and the report names that limit. The refusals cover the whole jar. |
| A handler emits a chosen key after the check | Its jar has failed the check. A worker or a client of the outbox can, and the report says that it cannot see those. |

## Evidence

These ran against real processes, with one jar that chose a key, and had four faults in its inputs.

| Cluster | Result |
|---|---|
| Three nodes of b3d71c79, with 2,403 open calls | It named all nine faults in one run. The last chosen key was on the third page. |
| The same, once the jar and the secret were mended and the three calls resolved | Exit 1 for the preset's review, and 0 with `--reviewed` |
| One node of b3d71c79, whose disk was put back behind its archive | It named the forked group. |
| One node of b3d71c79 with TLS and tokens | It fetched and checked the jar. |
| One node of e93facdb, at level 7 | It said that all nodes must stop, and still fetched and checked the jar. |
| The four Java examples of b3d71c79 | Nothing to mend or review |

The first version told the user to call `once`, as a deployment does. No old node has it, so the report now gives the step for the running release too.

`CheckUpgradeTest` replays the answers of a node of b3d71c79 with that jar, and runs the command against real nodes of the present build.
