# Decisions

`bin/index-journal.py` writes this page. [The journal](../README.md) explains the statuses.

## Applications

| Page | Status |
|---|---|
| [A feed that keeps nothing for its readers](applications/the-feed.md) | in force |
| [A flow is declared as stages](applications/workflows.md) | in force |
| [A purged key's calls and messages are marked in their own rows](applications/marking-orphans.md) | in force |
| [A timer that cannot run yet waits in its place](applications/deferring-timers.md) | in force |
| [A workflow reads its past, and never recomputes it](applications/workflow-reads-its-past.md) | in force |
| [Handlers in a worker](applications/workers.md) | in force |
| [Histories and lists as records of the application](applications/histories-and-lists.md) | in force |
| [Lanes for a worker's runs](applications/lanes-for-a-worker.md) | in force |
| [Listing a key's records, at no cost to writes](applications/listing-a-keys-records.md) | in force |
| [Messages between keys](applications/messages.md) | in force |
| [One runner, and what an order costs around its handlers](applications/one-runner.md) | in force |
| [Pacing slow runs at a worker](applications/pacing-slow-runs.md) | in force |
| [Replacing a stuck loop's thread](applications/replacing-a-stuck-thread.md) | in force |
| [Sequences, sagas, signals and schedules as libraries](applications/libraries-for-flows.md) | in force |
| [Settings are part of a deployment](applications/settings-in-the-deployment.md) | in force |
| [Storing an effect is emitting it](applications/storing-is-emitting.md) | in force |
| [Webhooks](applications/webhooks.md) | in force |
| [Every handler on the loop](applications/handlers-on-the-loop.md) | partly replaced |
| [Guarding handlers by public means](applications/guard-by-public-means.md) | partly replaced |
| [Handlers that hang](applications/handlers-that-hang.md) | partly replaced |
| [Leaving a stuck handler behind](applications/handlers-left-behind.md) | partly replaced |
| [One jar at a time](applications/deploying-a-jar.md) | partly replaced |
| [Timers](applications/timers.md) | partly replaced |

## Cluster

| Page | Status |
|---|---|
| [A node is full when its work stays late](cluster/full-by-lateness.md) | in force |
| [Healing without an operator](cluster/healing.md) | in force |
| [Kubernetes](cluster/kubernetes.md) | in force |
| [Named tokens, and one audit line where a request arrives](cluster/rights-and-audit.md) | in force |
| [No cluster is shared with level 11](cluster/no-cluster-with-level-11.md) | in force |
| [One command checks a cluster before its upgrade](cluster/check-before-an-upgrade.md) | in force |
| [One probe, and no estimate of capacity](cluster/one-probe.md) | in force |
| [Operators' commands name what they expect](cluster/operators-commands.md) | in force |
| [Placing groups on nodes](cluster/placement.md) | in force |
| [Regions and lossy links](cluster/regions.md) | in force |
| [Replacing credentials by rolling restarts](cluster/replacing-credentials.md) | in force |
| [The cluster map, and founding](cluster/cluster-map.md) | in force |
| [Tracing](cluster/tracing.md) | in force |
| [Trouble that every node shares moves no group](cluster/shared-trouble.md) | in force |
| [Hand-overs that customers do not notice](cluster/hand-overs.md) | partly replaced |
| [Balance by loop time, and health by comparison](cluster/balance-by-loop-time.md) | replaced |
| [Balance by room](cluster/balance-by-room.md) | replaced |

## Design

| Page | Status |
|---|---|
| [A shorter manual for builders](design/a-shorter-builders-manual.md) | in force |
| [A shorter manual for operators](design/a-shorter-operators-manual.md) | in force |
| [Entries that a backup does not unpack](design/blocks-in-entries.md) | in force |
| [Fewer mechanisms](design/fewer-mechanisms.md) | in force |
| [Five modules in place of the engine](design/modules-of-the-engine.md) | in force |
| [How a view change meets effects in flight](design/view-changes-and-effects.md) | in force |
| [One format for many features](design/one-format.md) | in force |
| [Three losses that no fix can close](design/three-limits.md) | in force |
| [Three refusals in place of three guesses](design/three-refusals.md) | in force |
| [Why chronon is slow, and what Semel does instead](design/why-chronon-is-slow.md) | in force |
| [Writing only the last release's level, and the next](design/writing-only-two-levels.md) | in force |
| [A layout and a vocabulary that a newcomer can read](design/layout-and-names.md) | partly replaced |
| [No shared contexts, and what they had saved](design/no-shared-contexts.md) | partly replaced |
| [Upgrades that roll](design/feature-levels.md) | partly replaced |
| [What the log holds](design/what-the-log-holds.md) | partly replaced |

## Effects

| Page | Status |
|---|---|
| [A call's method, headers, signature and token](effects/call-shapes.md) | in force |
| [A destination says which headers of its answers are kept](effects/an-answers-headers.md) | in force |
| [A limit treats all calls alike](effects/all-calls-alike.md) | in force |
| [A once name lasts while anything needs it](effects/a-name-lasts-while-it-is-needed.md) | in force |
| [A refusal that waits for a release is in the log, and becomes the outcome](effects/held-refusals.md) | in force |
| [A reply is final only if it is listed for its operation](effects/final-only-if-listed.md) | in force |
| [A reply is final only if the provider then does nothing more](effects/final-means-nothing-more.md) | in force |
| [A straight path for calls that succeed](effects/straight-path.md) | in force |
| [An action belongs to one key, and is emitted once](effects/emitting-an-action-once.md) | in force |
| [An answer is logged even if its handler cannot run yet](effects/logged-answers.md) | in force |
| [Answers go to a spool, and calls reserve nothing](effects/spooled-answers.md) | in force |
| [Any one member's clock can hold a keyed retry](effects/any-clock-holds-a-retry.md) | in force |
| [Deadlines and cancelling](effects/deadlines-and-cancelling.md) | in force |
| [One handler for several calls' outcomes](effects/joins.md) | in force |
| [One index by due time](effects/due-index.md) | in force |
| [One owner of a call's fate](effects/call-rules.md) | in force |
| [Only a fresh answer says that a time has not passed](effects/fresh-clocks.md) | in force |
| [Sharing a declared rate in a cluster of any size](effects/sharing-a-rate.md) | in force |
| [The backlog in its pages, and retries in the due index](effects/backlog-and-retries-on-the-index.md) | in force |
| [Turns among keys, and one count of failures](effects/turns-among-keys.md) | in force |
| [A preset knows its operations](effects/presets-know-operations.md) | partly replaced |
| [An outcome is the service's own verdict](effects/true-outcomes.md) | partly replaced |
| [Draining a backlog with what is left](effects/drain.md) | partly replaced |
| [Effects that became unknown for no reason](effects/needless-unknowns.md) | partly replaced |
| [No default verdicts](effects/no-default-verdicts.md) | partly replaced |
| [One judge of a destination](effects/one-judge.md) | partly replaced |
| [One test before a call](effects/one-test-before-a-call.md) | partly replaced |
| [One window in place of the controllers of rates](effects/one-window.md) | partly replaced |
| [Stuck effects, limited services and large backlogs](effects/stuck-effects-and-limits.md) | partly replaced |
| [What a third party's reply means](effects/replies-of-third-parties.md) | partly replaced |
| [A backlog larger than memory](effects/spill.md) | replaced |
| [A chosen key is judged as of its effect's emission](effects/keys-as-of-emission.md) | replaced |
| [Claiming chosen keys, and knowing whose they are](effects/claiming-chosen-keys.md) | replaced |
| [Closing 200,000 inherited effects](effects/closing-a-large-take-over.md) | replaced |
| [Doubt belongs to the action](effects/doubt-belongs-to-the-action.md) | replaced |
| [One scheduler for retries and backlog](effects/one-scheduler.md) | replaced |
| [Where a large take-over spends its time](effects/where-a-large-take-over-spends-its-time.md) | rejected |

## Load

| Page | Status |
|---|---|
| [A flood must not starve health checks](load/floods.md) | in force |
| [A loop for replication](load/a-loop-for-replication.md) | in force |
| [A request pays for what it makes](load/a-request-pays-for-what-it-makes.md) | in force |
| [Admit as fast as owed work is done](load/admission-by-payment.md) | in force |
| [Admitting a decision by its source and net change](load/admitting-by-net-change.md) | in force |
| [Compiling less](load/compiling-less.md) | in force |
| [One budget of memory and file descriptors](load/memory-budget.md) | in force |
| [One turn for each loop, and idle groups that rest](load/one-turn.md) | in force |
| [Serving a request on its group's loop](load/aimed-connections.md) | in force |
| [The collector, and a cold start](load/collector-and-cold-start.md) | in force |
| [Warming up before the load](load/warming-up-first.md) | in force |
| [Admission on credit](load/admission-on-credit.md) | partly replaced |
| [Few loops, one pace, and groups that move](load/few-loops.md) | partly replaced |
| [Sealing less often, and lighter runs](load/sealing-less-often.md) | partly replaced |
| [Warm before it leads: a rehearsal, and no cache](load/warming-up.md) | partly replaced |
| [What makes the tail of the wait](load/the-tail-and-the-pace.md) | partly replaced |
| [Admission by queueing delay](load/admission-by-delay.md) | replaced |
| [Admission by rounds](load/admission-by-rounds.md) | replaced |
| [Lateness keeps an overload going](load/lateness-feeds-overload.md) | replaced |
| [No queue while most requests are refused](load/no-queue-when-swamped.md) | replaced |
| [Refusing work that a loop has no time for](load/overload.md) | replaced |
| [Admission by debt](load/admission-by-debt.md) | rejected |
| [Compressing beside a hot group](load/compressing-beside-a-hot-group.md) | rejected |
| [Turns timed by commits, one frame a turn, and two prompt backups](load/turns-timed-by-commits.md) | rejected |

## Network

| Page | Status |
|---|---|
| [Calls on a beat](network/calls-on-a-beat.md) | in force |
| [Faults at the edge of HTTP](network/faults-at-the-edge-of-http.md) | in force |
| [Fenced calls from a prepared head](network/prepared-calls.md) | in force |
| [HTTP/2 messages in place](network/messages-in-place.md) | in force |
| [How a call ends, and connections that go bad](network/how-a-call-ends.md) | in force |
| [How a caller finds the primary](network/finding-the-primary.md) | in force |
| [Late calls and long replies, at the socket](network/calls-at-the-socket.md) | in force |
| [Retries that cannot multiply the load](network/client-retries.md) | in force |
| [TLS files are read again, by one watch](network/tls-files-are-read-again.md) | in force |
| [TLS in one array](network/tls-in-one-array.md) | in force |
| [A call as two objects](network/a-call-as-two-objects.md) | partly replaced |
| [One lean HTTP layer](network/http.md) | partly replaced |
| [Reading HTTP/2 in one array](network/reading-http2.md) | partly replaced |
| [Calls as slots](network/calls-as-slots.md) | replaced |
| [One write a turn for a third party's calls](network/one-write-a-turn.md) | replaced |
| [A native cipher for TLS](network/a-native-cipher.md) | rejected |

## Receivers

| Page | Status |
|---|---|
| [A fence with no gap, and a receiver that notices its restore](receivers/fence-lease.md) | in force |
| [A reservation acts only once it is counted](receivers/counted-reservations.md) | in force |
| [Batched control calls, and probes only where they matter](receivers/batched-control-calls.md) | in force |
| [Noticing every restore of a receiver](receivers/noticing-every-restore.md) | in force |
| [Sharing a service's database](receivers/sharing-a-services-database.md) | in force |
| [The receiver's stores, and the simulated services](receivers/receiver.md) | in force |

## Replication

| Page | Status |
|---|---|
| [A majority that needs a snapshot](replication/a-majority-that-needs-a-snapshot.md) | in force |
| [A quicker take-over at the peak](replication/a-quicker-take-over.md) | in force |
| [A window of snapshot chunks](replication/snapshot-window.md) | in force |
| [Catching up](replication/catching-up.md) | in force |
| [Chaining entries by hash](replication/hash-chain.md) | in force |
| [Entries that cannot be read](replication/entries-that-cannot-be-read.md) | in force |
| [From three members to five](replication/growing-a-group.md) | in force |
| [Noticing a dead primary without election storms](replication/failure-detection.md) | in force |
| [Old, damaged and empty disks](replication/old-and-empty-disks.md) | in force |
| [One copy of an entry](replication/one-copy-of-an-entry.md) | in force |
| [One window of entries for a node, and none for each group](replication/one-window-for-a-node.md) | in force |
| [Sleeping groups](replication/sleeping-groups.md) | in force |
| [Copies, and holders that boot late](replication/copies-and-late-holders.md) | partly replaced |
| [Moved folders, and what a copy proves](replication/moved-folders.md) | partly replaced |

## Restore

| Page | Status |
|---|---|
| [A key that timing chose is never trusted](restore/keys-that-timing-chose.md) | in force |
| [A name that a listing lacks proves nothing](restore/listings-prove-nothing.md) | in force |
| [A release is checked for the whole cluster](restore/release-for-the-cluster.md) | in force |
| [A standby that repeats no call](restore/standby.md) | in force |
| [A take-over proves what it keeps](restore/a-take-over-proves-what-it-keeps.md) | in force |
| [A trial before the seal](restore/trial-before-the-seal.md) | in force |
| [An archive cannot vouch for its own end](restore/witnesses-of-the-archive.md) | in force |
| [Any loss in the archive is mended by a note and new checkpoints](restore/mending-the-archive.md) | in force |
| [Beside another history, a restore believes only successes](restore/believing-only-successes.md) | in force |
| [Calls during the first upload](restore/the-first-upload.md) | in force |
| [Deleting `semel recover`, and copies that never go on by themselves](restore/deleting-recover.md) | in force |
| [Holds, full restarts and silent primaries](restore/holds.md) | in force |
| [Importing data folders](restore/importing-folders.md) | in force |
| [Keys that name actions](restore/action-keys.md) | in force |
| [One history holds one log](restore/one-history-one-log.md) | in force |
| [Only the bucket's own proof counts](restore/only-the-buckets-proof-counts.md) | in force |
| [Restoring into a new history](restore/restoring-into-a-new-history.md) | in force |
| [Returning to a history that withdrew a call](restore/returning-to-a-withdrawal.md) | in force |
| [The archive's gate as named phases and pure rules](restore/named-phases.md) | in force |
| [The archive, and why effects wait for it](restore/archive.md) | in force |
| [The basis of a key](restore/the-basis-of-a-key.md) | in force |
| [What a cut keeps of a destination](restore/what-a-cut-keeps.md) | in force |
| [A call leaves only when this log is in the storage that the log names](restore/the-named-storage.md) | partly replaced |
| [A restore sends a call only if it can prove that safe](restore/proving-a-call-safe.md) | partly replaced |
| [Going on after the cluster is restored](restore/going-on-after-a-restore.md) | replaced |

## Storage

| Page | Status |
|---|---|
| [A backlog on a full disk](storage/backlog-on-a-full-disk.md) | in force |
| [A coder for small blocks](storage/a-coder-for-small-blocks.md) | in force |
| [A store that keeps blocks as they are](storage/block-store.md) | in force |
| [Checkpoints yield up to a ceiling that sinks](storage/a-sinking-ceiling.md) | in force |
| [Compressing without dictionaries](storage/no-dictionaries.md) | in force |
| [Disks that fill, and sectors that cannot be read](storage/full-disks.md) | in force |
| [Erasing a key](storage/erasure.md) | in force |
| [Hot rows stay out of RocksDB](storage/hot-rows.md) | in force |
| [Keeping only what a chain has used](storage/kept-records.md) | in force |
| [Late work and effects in flight, at no extra cost](storage/recent-effects-written-once.md) | in force |
| [One filter for new keys](storage/one-filter-for-new-keys.md) | in force |
| [One index for a primary's rows](storage/rows-in-memory.md) | in force |
| [Reads of old orders from a cold disk](storage/cold-reads.md) | in force |
| [What grows with a store](storage/large-stores.md) | in force |
| [Which records a timer hands on](storage/records-through-timers.md) | in force |
| [Even checkpoints, which yield to the log](storage/even-checkpoints.md) | partly replaced |
| [Expiry without deletes](storage/expiry.md) | partly replaced |
| [Freeing a log that 64 groups share](storage/checkpoint-rounds.md) | partly replaced |
| [Storing open effects without opening them](storage/recent-effects.md) | partly replaced |
| [The shared log](storage/shared-log.md) | partly replaced |
| [Dictionaries without text](storage/dictionaries-without-text.md) | replaced |
| [Rows for waiting handlers](storage/rows-for-waiting-handlers.md) | replaced |
| [The state store](storage/state-store.md) | replaced |

## Testing

| Page | Status |
|---|---|
| [A cheaper lab](testing/cheaper-lab.md) | in force |
| [A load that is not what is measured](testing/load.md) | in force |
| [A simulator that can fail](testing/simulator.md) | in force |
| [An audit that follows the run](testing/audit.md) | in force |
| [Capped disks, and what each second asks of the nodes](testing/capped-disks-and-seconds.md) | in force |
| [How Larkfield keeps an order](testing/larkfield-records.md) | in force |
| [Measuring what users run, and counts that CI can judge](testing/counts-in-ci.md) | in force |
| [Testing the modules side by side](testing/modules-side-by-side.md) | in force |
| [The client and the server's own logic in the simulator](testing/server-in-the-simulator.md) | in force |
| [The record checker lives in the tree, and excuses nothing](testing/record-checker.md) | in force |
| [Third parties in the lab](testing/third-parties-in-the-lab.md) | in force |

## Values

| Page | Status |
|---|---|
| [A closed set of types, and no lossy write](values/closed-set-of-types.md) | in force |
| [Binding a word at a time, and the JVM's options again](values/binding-by-words.md) | in force |
| [Binding records directly, for the second time](values/binding-directly.md) | in force |
| [Binding values for less](values/binding-for-less.md) | in force |
| [Compiling each record's codec](values/compiled-codecs.md) | in force |
| [Refuse a value that needs a guess](values/no-guessed-values.md) | in force |
| [One binder, and one bound on numbers](values/one-binder.md) | partly replaced |
| [One set of rules for what Semel carries](values/one-set-of-rules.md) | partly replaced |
| [Values that changed silently](values/values-that-changed.md) | partly replaced |
| [Binding plain records without Jackson](values/binding-without-jackson.md) | replaced |
