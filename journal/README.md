# Journal

One page for each key decision: the problem, the options with their numbers, and what failed. A page's figures are
from when it was written. [Performance](../docs/performance.md) has the current ones. A page that is marked *replaced* describes
code that is gone; its measurements still say why.

## Bugs

Each file `bug-NAME.md` is one bug: who found it, how it showed, its cause, its fix with what that costs, and its test. The open ones are the
README's [known issues](../README.md#known-issues). [Replacing a stuck loop's thread](replacing-a-stuck-thread.md) replaces the choices in
`handlers-on-the-loop.md` and `guard-by-public-means.md`.

## The shape of the system

- [Why chronon is slow, and what Semel does instead](why-chronon-is-slow.md)
- [How a view change meets effects in flight](view-changes-and-effects.md)
- [What the log holds](what-the-log-holds.md). *Its entry format was replaced* by [blocks in entries](blocks-in-entries.md).
- [Entries that a backup does not unpack](blocks-in-entries.md)
- [Upgrades that roll](feature-levels.md)
- [One format for many features](one-format.md)
- [One index by due time](due-index.md)
- [Timers](timers.md)
- [Messages between keys](messages.md)
- [Handlers in a worker](workers.md)
- [Erasing a key](erasure.md)
- [Kubernetes](kubernetes.md)
- [Deadlines and cancelling](deadlines-and-cancelling.md)
- [Returning to a withdrawal](returning-to-a-withdrawal.md)
- [Dictionaries without text](dictionaries-without-text.md). *Replaced* by the next page's choice.
- [Compressing without dictionaries](no-dictionaries.md)
- [What the peak costs after the rebuilt outbox, store and warm-up](the-peak-at-level-6.md)
- [What the peak costs at level 7, and what limits the held rate](the-peak-at-level-7.md)
- [Binding values for less](binding-for-less.md)
- [Binding a word at a time, and the JVM's options again](binding-by-words.md)
- [Faults at the peak, on five machines](faults-on-five-machines.md)
- [A layout and a vocabulary that a newcomer can read](layout-and-names.md)
- [Five modules in place of the engine](modules-of-the-engine.md)
- [Fewer mechanisms](fewer-mechanisms.md)
- [No shared contexts, and what that cost](no-shared-contexts.md)

## Replication and the cluster

- [Noticing a dead primary without election storms](failure-detection.md)
- [Old, damaged and empty disks](old-and-empty-disks.md)
- [Copied folders, late holders and lost commits](copies-and-late-holders.md). *Its rule for a majority of copies was replaced* by [moved folders](moved-folders.md).
- [Moved folders, and what a copy proves](moved-folders.md). *Its rule for a majority of copies was replaced* by the next page's.
- [Deleting `semel recover`, and copies that never go on by themselves](deleting-recover.md)
- [Chaining entries by hash](hash-chain.md)
- [Importing data folders](importing-folders.md)
- [Catching up](catching-up.md)
- [A window of snapshot chunks](snapshot-window.md)
- [Where a returning node's time goes](a-returning-node.md)
- [The cluster map, and founding](cluster-map.md)
- [Placing groups on nodes](placement.md)
- [How a caller finds the primary](finding-the-primary.md)
- [Hand-overs that customers do not notice](hand-overs.md). *Its balancer was replaced* by [balance by loop time](balance-by-loop-time.md).
- [One turn for each loop, and idle groups that rest](one-turn.md)
- [Few loops, one pace, and groups that move](few-loops.md)
- [What a nearly idle cluster costs](idle-cost.md)
- [Sleeping groups](sleeping-groups.md)
- [Healing without an operator](healing.md)
- [Regions and lossy links](regions.md)
- [Serving a request on its group's loop](aimed-connections.md)
- [One budget of memory and file descriptors](memory-budget.md)
- [Refusing work that a loop has no time for](overload.md). *Replaced* by [admission by queueing delay](admission-by-delay.md).
- [Admission by queueing delay](admission-by-delay.md). *Replaced* by the next page.
- [Admission by rounds](admission-by-rounds.md). *Replaced* by the next page.
- [Admission on credit](admission-on-credit.md)
- [Where a fault's time goes on a nearly full machine](faults-near-the-peak.md)
- [Balance by loop time, and health by comparison](balance-by-loop-time.md). *Its exceptions were replaced* by [balance by room](balance-by-room.md).
- [Balance by room](balance-by-room.md). *Replaced* by the next page.
- [One probe, and no estimate of capacity](one-probe.md)
- [Groups that went round the cluster, and five machines that do not hold the peak](five-machines.md)
- [A flood must not starve health checks](floods.md)
- [Retries that cannot multiply the load](client-retries.md)

## Storage

- [The archive, and why effects wait for it](archive.md)
- [An archive cannot vouch for its own end](witnesses-of-the-archive.md)
- [The shared log](shared-log.md)
- [What a sync costs the log writer](log-writer-cost.md)
- [Freeing a log that 64 groups share](checkpoint-rounds.md). *Its shares of the log were replaced* by [catching up](catching-up.md).
- [The state store](state-store.md). *Replaced* by [the block store](block-store.md).
- [A store that keeps blocks as they are](block-store.md)
- [One index for a primary's rows](rows-in-memory.md)
- [Recent effects stay in their tails](recent-effects.md)
- [Hot rows stay out of RocksDB](hot-rows.md)
- [What the disk does at the peak, and two designs that did not help](the-disk-at-the-peak.md)
- [What grows with a store](large-stores.md)
- [Expiry without deletes](expiry.md). *Its rule for open effects was replaced* by the next page's.
- [Keeping only what a chain has used](kept-records.md)
- [Disks that fill, and sectors that cannot be read](full-disks.md)
- [A backlog on a full disk](backlog-on-a-full-disk.md)

## Effects and applications

- [A backlog larger than memory](spill.md). *Replaced* by [one scheduler](one-scheduler.md).
- [What a third party's reply means](replies-of-third-parties.md). *Its defaults were replaced* by [true outcomes](true-outcomes.md).
- [An outcome is the service's own verdict](true-outcomes.md)
- [No default verdicts](no-default-verdicts.md)
- [Auditing a restore from outside](auditing-a-restore.md)
- [Faults at the edge of HTTP](faults-at-the-edge-of-http.md)
- [A call at its socket](calls-at-the-socket.md)
- [A fence with no gap, and a receiver that notices its restore](fence-lease.md)
- [Sharing a service's database](sharing-a-services-database.md)
- [The receiver's stores, and the simulated services](receiver.md)
- [Handlers that hang](handlers-that-hang.md). *Its two paths were replaced* by [every handler on its loop](handlers-on-the-loop.md).
- [Replacing credentials by rolling restarts](replacing-credentials.md)
- [Operators' commands name what they expect](operators-commands.md)
- [A stalled drain, on one machine](stalled-drain.md)
- [Rows for waiting handlers](rows-for-waiting-handlers.md). *Replaced* by [one index](rows-in-memory.md).
- [Entries that cannot be read](entries-that-cannot-be-read.md)
- [Values that changed silently](values-that-changed.md)
- [How Larkfield keeps an order](larkfield-records.md)
- [One lean HTTP layer](http.md). *Its HTTP/2 reader was replaced* by [one array](reading-http2.md).
- [Stuck effects, one rate and bytes](stuck-effects-and-limits.md)
- [Effects that became unknown for no reason](needless-unknowns.md). *Its probe of every service was replaced* by [one judge](one-judge.md).
- [One window in place of the controllers of rates](one-window.md). *Its rules of blame were replaced* by the next page's.
- [A limit treats all calls alike](all-calls-alike.md)
- [Batched control calls, and probes only where they matter](batched-control-calls.md)
- [Slow calls at a checkpoint](slow-calls-at-a-checkpoint.md)
- [Sharing a declared rate in a cluster of any size](sharing-a-rate.md)
- [One judge of a destination](one-judge.md). *Its states and rate were replaced* by one window.
- [Calls from prepared headers](prepared-calls.md)
- [Calls as slots](calls-as-slots.md). *Replaced* by [two objects](a-call-as-two-objects.md).
- [A call as two objects](a-call-as-two-objects.md)
- [Answers go to a spool, and calls reserve nothing](spooled-answers.md)
- [Turns among keys](turns-among-keys.md)
- [Keys that name actions](action-keys.md)
- [A call's method, headers, signature and token](call-shapes.md)
- [Webhooks](webhooks.md)
- [Tracing](tracing.md)
- [Claiming chosen keys, and knowing whose they are](claiming-chosen-keys.md)
- [Holds, full restarts and silent primaries](holds.md)
- [What a primary spends on an order](a-primarys-work.md)
- [One scheduler for retries and backlog](one-scheduler.md). *Replaced* by the next.
- [The backlog in its pages, and retries in the due index](backlog-and-retries-on-the-index.md)
- [Reading HTTP/2 in one array](reading-http2.md)
- [Every handler on its loop](handlers-on-the-loop.md)
- [Leaving a stuck handler behind](handlers-left-behind.md). *Its fibers were replaced* by [public means](guard-by-public-means.md).
- [Guarding handlers by public means](guard-by-public-means.md)
- [Replacing a stuck loop's thread, and bars in the log](replacing-a-stuck-thread.md)
- [Sealing less often, and lighter runs](sealing-less-often.md)
- [Why the plain jar still refused orders at the peak](regaining-the-peak.md)
- [Binding plain records without Jackson](binding-without-jackson.md). *Replaced* by [one binder](one-binder.md).
- [One binder, and one bound on numbers](one-binder.md)
- [A closed set of types, and no lossy write](closed-set-of-types.md)
- [Binding records directly, for the second time](binding-directly.md)
- [One jar at a time](deploying-a-jar.md)
- [One hot group, and 200,000 effects in doubt](one-hot-group.md)
- [Closing 200,000 inherited effects](closing-a-large-take-over.md). *Replaced* by [logged answers](logged-answers.md).
- [An answer is logged even if its handler cannot run yet](logged-answers.md)
- [Draining a backlog with what is left](drain.md)
- [A drain at its floor, and late follow-ons](drain-at-its-floor.md)
- [How a call ends, and connections that go bad](how-a-call-ends.md)
- [One write a turn for a third party's calls](one-write-a-turn.md). *Reverted, and [built again](a-call-as-two-objects.md).*
- [Calls on a beat](calls-on-a-beat.md)
- [Noticing every restore of a receiver](noticing-every-restore.md)
- [A reservation acts only once it is counted](counted-reservations.md)
- [Three refusals in place of three guesses](three-refusals.md)
- [Going on after the cluster is restored](going-on-after-a-restore.md)
- [A release is checked for the whole cluster](release-for-the-cluster.md)
- [A feed that keeps nothing for its readers](the-feed.md)
- [Listing a key's records, at no cost to writes](listing-a-keys-records.md)
- [Restoring into a new history](restoring-into-a-new-history.md)

## Measuring and checking

- [A simulator that can fail](simulator.md)
- [The rest of the server in the simulator](server-in-the-simulator.md)
- [A check from outside](outside-check.md)
- [Checking true outcomes under faults](checking-true-outcomes.md)
- [Checking the new data path and store under faults](checking-the-rewrite.md)
- [Checking the tests that the second rewrite changed](checking-the-second-rewrite.md)
- [A second check from outside](second-outside-check.md)
- [A third check from outside](third-outside-check.md)
- [Checking restores and deploys from outside](checking-restores-and-deploys.md)
- [Checking level 6 from outside](checking-level-6.md), which found [a dry run that was taken](bug-dry-run-is-taken.md), [a timer's expired records](bug-slow-clock-expires-a-timers-records.md) and [a checker that was too strict](bug-refusal-across-three-histories.md)
- Checking calls and webhooks from outside found [a client that posed as a provider](bug-client-poses-as-a-provider.md), [changed text](bug-filled-text-is-changed.md), [late tokens](bug-tokens-are-renewed-late.md), [a 500 during upgrades](bug-upgrade-fails-a-shaped-call.md) and [a call past a shut gate](bug-claimed-call-passes-a-shut-gate.md)
- [Checking changed tests](checking-changed-tests.md)
- [Checking the tests that level 5 changed](checking-the-tests-of-level-5.md)
- [Checking the tests that level 7 changed](checking-the-tests-of-level-7.md)
- [A scenario that counted twice](counted-twice.md)
- [What the code assumes of Netty, RocksDB, HTTP and files](assumptions.md)
- [An audit that follows the run](audit.md)
- [A load that is not what is measured](load.md)
- [Measuring what users run, and counts that CI can judge](counts-in-ci.md)
- [A cheaper lab](cheaper-lab.md)
- [Third parties in the lab](third-parties-in-the-lab.md)
- [The collector, and a cold start](collector-and-cold-start.md)
- [Compiling less](compiling-less.md)
- [Warm before it leads: a rehearsal, and no cache](warming-up.md)
- [The baseline](baseline.md)
- [On separate machines](separate-machines.md)
- [From 10,000 orders a second to 50,000, and why not 80,000](speed.md)
- [From settling the peak to holding it](holding-the-peak.md)
- [Looking for slack at the peak](slack-at-peak.md)
- [The figures of release 1.0.0](figures-of-1.0.0.md)
- [What each way in costs](ways-in.md)
- [Measuring against Aeron Cluster and PostgreSQL](peers.md)
