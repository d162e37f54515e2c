# Trying refused values and logged settings

Status: latest.

A model that wrote neither rule tried [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md) and [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md). It began at 1aa3dea8 and followed main. Each attack ran once, on three real nodes that were rolled from b3d71c79, unless the test kit is named. One to three clients kept sending, and every reply named the jar and the settings of its run.

## What broke

| Find | Now |
|---|---|
| [An upgrade put a literal secret into the log](../../bugs/applications/upgrade-logs-a-literal-secret.md) | Fixed. In a second roll it was in no file of any data folder. |
| [A jar's error showed a secret in the status and the log](../../bugs/applications/jars-error-quotes-a-secret.md) | Fixed |
| [A file with no settings reset them all](../../bugs/applications/empty-file-resets-every-setting.md) | Fixed |
| [A copy through a Map loses its renames](../../bugs/values/copy-through-a-map-loses-its-renames.md), in the test kit | A limit, now in the manual |
| The changelog told of a `@Nullable` that an array which is a whole input has no place for | Reworded |

## What held

| Attack | Result |
|---|---|
| 26 classes with getters, carried fields, aliases, subtypes and times, rewritten at each step of the roll and through a `Map` | The 20 that b3d71c79 could store all went on, with every change counted. |
| Their timers, messages and replies across the roll | All arrived. A reply with a region then failed its run, as the changelog says, even for `ZoneId.of("UTC")`. |
| Trailing white space in a query's reply, `semel export`, `semel key show` and a call's body | All stayed JSON. The export and the call keep the white space. |
| Test kit: 1,500 runs for each of six mixes, in which seven classes of four jars rename one field three times, clear it, carry it and sort it | No wrong read and no refusal, apart from the two mixes that copy through a `Map` or a carrier that lacks the field |
| A bean jar, until all nodes refused it; a kill and an empty disk; then the mended jar | Each of 324 orders had one call's key, and one outcome, timer, message and reply. |
| The same with chosen keys, and two timers a key | All 273 keys' timers fired in order. The 121 open calls became unknown, and the rest had one outcome. |
| A leftover name, empty disks, a stray file, a rename, a rollback of settings, a node whose secret is bad | No run saw another deployment's settings. All 2,409 commands counted once. |
| The earlier release's command deploys and rolls back during the roll; a node goes back to that release; files differ; a secret is replaced | The same, for 2,994 commands. Differing files held the settings back, and the status said why. |
| A restore with `--at`, beside a file with other settings | It ran the settings of that time. |
| An archive of b3d71c79 | With a leftover name it answered 429. With the right file it logged its settings, and kept them once the file had none. |
| `semel dev` with a new setting, a literal secret, and a rename with and without the new name | Only the stale name was refused. |
| 21 settings files, read by the command's parser | A byte order mark, CRLF, `1.10` and odd names read rightly, and back from the form of `--show-settings`. UTF-16, Latin-1, curly quotes and misnamed tables were refused with their cause. |

Six earlier scripts on values and settings passed. The replaced checks of values that were compared with their new forms lost only cases of beans and of what is now refused.

## Small faults

- With no settings, `--show-settings` prints `settings = {}`, to which TOML lets nobody append a setting.
- A node that refuses its jars cannot tell what the next ones lack, so that deployment needs no `--drop`. This was read, and not run.

## Not tried

TLS and tokens, a bucket, five nodes, heavy load, a worker that takes over a jar's records, the feed apart from `semel export`, and nested classes that are renamed together with a field.
