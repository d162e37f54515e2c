# Measurements

`bin/index-journal.py` writes this page. [The journal](../README.md) explains the statuses.

## Checks

| Page | Status |
|---|---|
| [A scenario that counted twice](checks/counted-twice.md) | latest |
| [A second reading of the last changes before 2.0.0](checks/reading-the-last-changes-of-2.0.0.md) | latest |
| [A third check from outside](checks/third-outside-check.md) | latest |
| [Auditing a restore from outside](checks/auditing-a-restore.md) | latest |
| [Checking 2.0.0 from outside](checks/checking-2.0.0-from-outside.md) | latest |
| [Checking flows and restores from outside](checks/checking-flows-and-restores.md) | latest |
| [Checking level 6 from outside](checks/checking-level-6.md) | latest |
| [Checking restores and deploys from outside](checks/checking-restores-and-deploys.md) | latest |
| [Checking the fixes of level 11 from outside](checks/checking-the-fixes-of-level-11.md) | latest |
| [Checking the new data path and store under faults](checks/checking-the-rewrite.md) | latest |
| [Checking the promises of level 12 from outside](checks/checking-the-promises-of-level-12.md) | latest |
| [Checking the second rewrite](checks/checking-the-second-rewrite.md) | latest |
| [Checking the standby and growth from outside](checks/checking-the-standby.md) | latest |
| [Checking the tests that changed after `cfa75d3`](checks/checking-changed-tests.md) | latest |
| [Checking the tests that level 5 changed](checks/checking-the-tests-of-level-5.md) | latest |
| [Checking the tests that level 7 changed](checks/checking-the-tests-of-level-7.md) | latest |
| [Checking true outcomes under faults](checks/checking-true-outcomes.md) | latest |
| [How many finds the fixes of level 13 caused](checks/finds-that-the-fixes-caused.md) | latest |
| [Leads from the tests of backlogs and large inputs](checks/leads-of-the-stress-tests.md) | latest |
| [Rehearsing the runs on separate machines](checks/rehearsing-separate-machines.md) | latest |
| [Restores and upgrades under load](checks/restores-and-upgrades-under-load.md) | latest |
| [Restoring weakened checks, and following old leads](checks/restoring-weakened-checks.md) | latest |
| [Sweeping new seeds of restores](checks/sweeping-restores.md) | latest |
| [The bugs of `semel recover` have not returned with `backup import`](checks/old-cases-with-import.md) | latest |
| [The promises against those of `b3d71c79`](checks/promises-against-the-last-release.md) | latest |
| [The scripts of old bugs, before 2.0.0](checks/old-scripts-before-2.0.0.md) | latest |
| [The seeds and planted mistakes of 2.0.0](checks/seeds-and-mistakes-of-2.0.0.md) | latest |
| [The seeds that failed at level 12](checks/seeds-of-level-12.md) | latest |
| [Trying `once` names and `check-upgrade` from outside](checks/trying-once-names.md) | latest |
| [Trying admission, boots and full disks from outside](checks/trying-admission-and-full-disks.md) | latest |
| [Trying even checkpoints, LZ blocks and the replication loop](checks/trying-the-store-and-the-loops.md) | latest |
| [Trying forks, repeated restores and lagging listings](checks/trying-forks-and-listings.md) | latest |
| [Trying fresh clocks and held refusals on real nodes](checks/trying-fresh-clocks-and-held-refusals.md) | latest |
| [Trying held retries, held answers and deferred events](checks/trying-held-retries-answers-and-events.md) | latest |
| [Trying joins, slots with terms and workflows](checks/trying-joins-and-workflows.md) | latest |
| [Trying keys and destinations after a lost history](checks/trying-keys-and-destinations-after-a-lost-history.md) | latest |
| [Trying loans, lists and cold reads](checks/trying-loans-lists-and-cold-reads.md) | latest |
| [Trying refused values and logged settings](checks/trying-values-and-settings.md) | latest |
| [Trying rights, lists and the libraries for flows from outside](checks/trying-rights-lists-and-flows.md) | latest |
| [Trying stored effects and their names](checks/trying-stored-effects-and-names.md) | latest |
| [Trying take-overs and the bucket's proof](checks/trying-take-overs.md) | latest |
| [Trying the filter of new keys, lazy blocks and the new turn](checks/trying-the-filter-and-the-turn.md) | latest |
| [Trying the floods' fixes, the presets and the tools from outside](checks/trying-floods-presets-and-tools.md) | latest |
| [Trying the leads on values and routes](checks/trying-the-leads-on-values.md) | latest |
| [Trying the new path of an order from outside](checks/trying-the-path-of-an-order.md) | latest |
| [Trying the presets, TLS files, webhook routes and clients' first choice](checks/trying-presets-and-edges.md) | latest |
| [Trying to break workflows that read their past, and schedules as sets](checks/trying-workflows-that-read-their-past.md) | latest |
| [What the code assumes of Netty, RocksDB, HTTP and files](checks/assumptions.md) | latest |
| [A check from outside](checks/outside-check.md) | superseded |
| [A second check from outside](checks/second-outside-check.md) | superseded |
| [Checking the fixes of level 10 from outside](checks/checking-the-fixes-of-level-10.md) | superseded |
| [Checking the fixes of level 8 from outside](checks/checking-the-fixes-of-level-8.md) | superseded |
| [Checking the fixes of level 9 from outside](checks/checking-the-fixes-of-level-9.md) | superseded |

## Faults

| Page | Status |
|---|---|
| [A drain at its floor, and late follow-ons](faults/drain-at-its-floor.md) | latest |
| [A stalled drain, on one machine](faults/stalled-drain.md) | latest |
| [Faults at the peak, on five machines](faults/faults-on-five-machines.md) | latest |
| [Five questions of scale](faults/five-questions-of-scale.md) | latest |
| [Runs at full size on separate machines](faults/at-full-size.md) | latest |
| [Where a fault's time goes on a nearly full machine](faults/faults-near-the-peak.md) | latest |
| [Where a hand-over's and a return's time goes](faults/a-hand-overs-time.md) | latest |
| [Where a returning node's time goes](faults/a-returning-node.md) | latest |
| [Why calls were late with a bucket and a standby](faults/late-calls-with-a-bucket.md) | latest |
| [Fifteen machines in three zones](faults/fifteen-machines.md) | superseded |

## Speed

| Page | Status |
|---|---|
| [A sawtooth at the peak](speed/a-sawtooth-at-the-peak.md) | latest |
| [Groups that went round the cluster, and five machines that do not hold the peak](speed/five-machines.md) | latest |
| [Measuring against Aeron Cluster and PostgreSQL](speed/peers.md) | latest |
| [Messages on a cold cluster](speed/messages-on-a-cold-cluster.md) | latest |
| [One hot group, and 200,000 effects in doubt](speed/one-hot-group.md) | latest |
| [Slow calls at a checkpoint](speed/slow-calls-at-a-checkpoint.md) | latest |
| [The JVM's options at full size](speed/jvm-options-at-the-peak.md) | latest |
| [What a checkpoint costs, part by part](speed/what-a-checkpoint-costs.md) | latest |
| [What a primary spends on an order](speed/a-primarys-work.md) | latest |
| [What a sync costs the log writer](speed/log-writer-cost.md) | latest |
| [What bounds the engine](speed/what-bounds-the-engine.md) | latest |
| [What each way in costs](speed/ways-in.md) | latest |
| [What five nodes allocate at the peak](speed/allocation-at-the-peak.md) | latest |
| [What the fixes of level 13 cost at the peak](speed/the-price-of-level-13.md) | latest |
| [What the fixes up to level 11 cost the headline](speed/the-price-of-level-11.md) | latest |
| [What the loops do outside handlers](speed/what-a-turn-costs.md) | latest |
| [What the nine rules cost](speed/the-price-of-level-12.md) | latest |
| [What the peak costs at level 7, and what limits the held rate](speed/the-peak-at-level-7.md) | latest |
| [Where an order's wait goes](speed/where-a-wait-goes.md) | latest |
| [Where the time goes at the peak](speed/where-the-time-goes.md) | latest |
| [Why the peak collapsed on a disk](speed/the-collapse-on-a-disk.md) | latest |
| [Figures from before 2.0.0](speed/figures-before-2.0.0.md) | superseded |
| [From 10,000 orders a second to 50,000, and why not 80,000](speed/speed.md) | superseded |
| [From settling the peak to holding it](speed/holding-the-peak.md) | superseded |
| [Looking for slack at the peak](speed/slack-at-peak.md) | superseded |
| [On separate machines](speed/separate-machines.md) | superseded |
| [The baseline](speed/baseline.md) | superseded |
| [The figures of release 1.0.0](speed/figures-of-1.0.0.md) | superseded |
| [What a nearly idle cluster costs](speed/idle-cost.md) | superseded |
| [What the disk does at the peak, and two designs that did not help](speed/the-disk-at-the-peak.md) | superseded |
| [What the fixes of level 8 cost the headline](speed/the-price-of-level-8.md) | superseded |
| [What the fixes up to level 10 cost the headline](speed/the-price-of-level-10.md) | superseded |
| [What the fixes up to level 9 cost the headline](speed/the-price-of-level-9.md) | superseded |
| [What the peak costs after the rebuilt outbox, store and warm-up](speed/the-peak-at-level-6.md) | superseded |
| [Why the plain jar still refused orders at the peak](speed/regaining-the-peak.md) | superseded |
