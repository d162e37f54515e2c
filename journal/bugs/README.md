# Bugs

`bin/index-journal.py` writes this page. [The journal](../README.md) explains the statuses.

## Applications

| Page | Status |
|---|---|
| [A broken join's handlers share one run's limits](applications/broken-join-shares-one-runs-limits.md) | open |
| [A frozen worker holds up other applications](applications/frozen-worker-holds-up-other-applications.md) | open |
| [A join's undos can outgrow its one run](applications/joined-undos-outgrow-an-entry.md) | open |
| [A listing gets 429 while its worker is down](applications/listing-gets-429-while-the-worker-is-down.md) | open |
| [A primary with a wrong clock and a cut link keeps a deadline waiting](applications/primary-with-a-wrong-clock-keeps-its-group.md) | open |
| [A removed application's flows keep their outcomes](applications/removed-applications-outcomes-stay.md) | open |
| [A waiting timer's command runs at every tick](applications/deferred-timer-runs-every-tick.md) | open |
| [An enum whose initialiser hangs stalls a loop for 11 s](applications/hung-enum-stalls-a-loop.md) | open |
| [An export's first copy lengthens commands' waits](applications/a-copy-lengthens-waits.md) | open |
| [Cancelling a purged key's calls uses the disk's reserve](applications/cancelling-a-backlog-uses-the-disks-reserve.md) | open |
| [Eight stuck runs close a handler on their node](applications/stuck-runs-keep-their-threads.md) | open |
| [Events that no route takes can fill the webhooks' port](applications/unrouted-events-fill-the-port.md) | open |
| [Nodes that refuse their jars do not see a dropped handler](applications/refused-jars-hide-a-dropped-handler.md) | open |
| [Stuck messages delay a sound one's retry](applications/stuck-messages-delay-a-sound-ones-retry.md) | open |
| [A call with a deadline waits while a bare majority's clocks disagree](applications/deadline-waits-for-the-clocks.md) | accepted |
| [An upgrade keeps a purged key's refused message](applications/upgrade-keeps-a-purged-keys-refused-message.md) | accepted |
| [A TypeScript undo got a copy of its item](applications/undo-gets-a-copy-of-its-item.md) | fixed |
| [A TypeScript workflow forgot an answer in text](applications/workflow-forgets-an-answer-in-text.md) | fixed |
| [A broken join wrote an answer after its purge](applications/broken-join-writes-after-its-purge.md) | fixed |
| [A burst of timers swamped a sound worker](applications/burst-of-timers-swamps-a-sound-worker.md) | fixed |
| [A cancellation forgot an early delivery](applications/cancel-forgets-an-early-delivery.md) | fixed |
| [A changed schedule applied to times that had passed](applications/changed-schedule-applies-to-the-past.md) | fixed |
| [A client reached an internal command's input check](applications/client-reaches-an-internal-input-check.md) | fixed |
| [A clock that is set back still counts as it was](applications/clock-set-back-still-counts.md) | fixed |
| [A command that kept the largest of many records got 413](applications/top-of-a-scan-gets-413.md) | fixed |
| [A command that only queued shared its keys with an earlier run](applications/queued-command-shares-its-key.md) | fixed |
| [A command that read many records halted its primary](applications/command-holds-all-that-it-reads.md) | fixed |
| [A command was called settled while its call still waited](applications/settled-before-a-queued-call.md) | fixed |
| [A command with a random record name never committed](applications/fresh-record-name-never-commits.md) | fixed |
| [A distant worker got one run in each request](applications/distant-worker-gets-one-run-a-request.md) | fixed |
| [A file with no settings reset them all](applications/empty-file-resets-every-setting.md) | fixed |
| [A fill changed text that was not UTF-8](applications/fill-changes-text-that-is-not-utf-8.md) | fixed |
| [A filled call was dropped during a rolling restart](applications/fill-is-dropped-during-a-rolling-restart.md) | fixed |
| [A filter stopped a retry whose item lacked an optional field](applications/filter-stops-items-with-optional-fields.md) | fixed |
| [A full table of messages never drained](applications/full-message-table-never-drains.md) | fixed |
| [A handler that hung inside `synchronized (tx)` froze its node](applications/handler-that-locks-tx-freezes-nodes.md) | fixed |
| [A handler that read a long chain of records from disk started again at each](applications/long-chain-restarts-at-each-record.md) | fixed |
| [A handler's stack overflow halted its node](applications/deep-recursion-halts-nodes.md) | fixed |
| [A history held a deletion back on a full disk](applications/history-refuses-deletions-on-a-full-disk.md) | fixed |
| [A history's choice of keys broke every listing](applications/historys-choice-of-keys-breaks-every-list.md) | fixed |
| [A hung disk got a sound handler barred on every node](applications/hung-disk-bars-a-sound-handler.md) | fixed |
| [A jar that drops a setting's fallback takes the default](applications/dropped-fallback-takes-a-default.md) | fixed |
| [A jar's classes were not found by name](applications/jar-classes-not-found-by-name.md) | fixed |
| [A jar's error showed a secret in the status and the log](applications/jars-error-quotes-a-secret.md) | fixed |
| [A join of steps with large undos never ended](applications/saga-join-with-large-undos-never-ends.md) | fixed |
| [A kept answer or value stopped its flow](applications/kept-answer-or-value-stops-its-flow.md) | fixed |
| [A key was refused long after its worker was back](applications/healthy-worker-is-refused-after-a-pause.md) | fixed |
| [A list kept a key whose state had expired](applications/list-keeps-an-expired-state.md) | fixed |
| [A list of a key's records named an op at which some had expired](applications/list-names-an-op-that-expires-its-records.md) | fixed |
| [A long answer withdrew the call that it was to fill](applications/long-answer-withdraws-its-fill.md) | fixed |
| [A machine that wakes can make a call before it has heard the time](applications/woken-machine-calls-before-it-hears.md) | fixed |
| [A mended worker was shut out for half a minute](applications/mended-worker-is-shut-out-for-half-a-minute.md) | fixed |
| [A misspelt route dropped its events](applications/misspelt-outbox-route-drops-events.md) | fixed |
| [A misspelt setting started a node with no jars and no warning](applications/bad-setting-starts-a-node-in-silence.md) | fixed |
| [A new primary said that it had no messages](applications/new-primary-lists-no-messages.md) | fixed |
| [A node restarted with a misspelt table for the outbox](applications/misspelt-outbox-table-starts-a-node.md) | fixed |
| [A node that lacked a new route dropped its events](applications/unrouted-event-is-lost-in-a-roll.md) | fixed |
| [A once name that waited in a sequence could be used again](applications/queued-name-can-be-used-again.md) | fixed |
| [A paused machine repeated a keyed call after two backups had just died](applications/fresh-absence-pays-twice.md) | fixed |
| [A primary whose clock was a little slow made timers late](applications/slow-primary-makes-timers-late.md) | fixed |
| [A primary's fast clock delayed erasure on every node](applications/one-fast-clock-delays-erasure-everywhere.md) | fixed |
| [A purge broke a sequence's order, or sent the call that it should erase](applications/purge-upsets-a-sequence.md) | fixed |
| [A purge kept a refused message](applications/purge-keeps-a-refused-message.md) | fixed |
| [A purge lost a charge's outcome without a trace](applications/purge-loses-a-charges-outcome.md) | fixed |
| [A purge lost a message's refusal without a trace](applications/purge-loses-a-messages-refusal.md) | fixed |
| [A purged key stalled early in an outage of the archive](applications/purged-key-stalls-while-the-archive-is-away.md) | fixed |
| [A purged key's timer raised a false alarm](applications/purge-with-a-timer-raises-a-false-alarm.md) | fixed |
| [A query of many large records started afresh for every few](applications/costly-run-restarts-for-each-record.md) | fixed |
| [A queued call was in another run's line of history](applications/queued-call-is-in-another-runs-line.md) | fixed |
| [A queued effect's handler did not find its records](applications/queued-effect-loses-its-records.md) | fixed |
| [A quota held the timer that would have cancelled](applications/quota-holds-the-timer-that-would-cancel.md) | fixed |
| [A record expired between two timers](applications/record-expires-between-two-timers.md) | fixed |
| [A refusal that its handler had heard was kept for an operator](applications/handled-refusal-is-kept-after-its-purge.md) | fixed |
| [A refused event was never answered](applications/refused-event-is-never-answered.md) | fixed |
| [A refused message left a list wrong for good](applications/refused-message-leaves-a-list-wrong.md) | fixed |
| [A regular expression in a method reference halted its node](applications/regex-by-method-reference-halts.md) | fixed |
| [A repeat got 404 while a jar rolled](applications/repeat-gets-404-while-a-jar-rolls.md) | fixed |
| [A restart only warns of a new setting that is misspelt](applications/restart-takes-a-new-misspelt-setting.md) | fixed |
| [A retry after the upgrade got 409 for a list of the input itself](applications/old-failure-over-the-inputs-list-gets-409.md) | fixed |
| [A rollback after an upgrade can take a renamed setting's default](applications/rollback-after-an-upgrade-takes-a-default.md) | fixed |
| [A rollback that was run again returned to the bad jar](applications/repeated-rollback-returns-to-the-bad-jar.md) | fixed |
| [A route on a field that holds an object dropped its events](applications/route-on-an-object-field-drops-events.md) | fixed |
| [A sandbox ordered timers' names otherwise than a node](applications/sandbox-orders-timers-by-utf-16.md) | fixed |
| [A schedule ran late after an old worker had changed its zone](applications/schedule-trusts-another-zones-offset.md) | fixed |
| [A schedule ran more often than its expression said](applications/schedule-runs-at-wrong-times.md) | fixed |
| [A schedule ran one wall time twice, or dropped times that it owed](applications/schedule-runs-a-wall-time-twice.md) | fixed |
| [A sequence lost its 33rd transfer](applications/queued-message-inherits-hops.md) | fixed |
| [A sequence whose handler set a timer drained in square time](applications/sequence-with-a-timer-drains-in-square-time.md) | fixed |
| [A setting of a cluster's first jar stopped a restart](applications/first-jars-setting-stops-a-restart.md) | fixed |
| [A slow key shut out a quick key of its handler](applications/slow-key-shuts-out-a-quick-key.md) | fixed |
| [A slow key shut out its handler's other keys](applications/slow-key-shuts-out-its-handlers-other-keys.md) | fixed |
| [A stage of large items hung its outcome handler](applications/large-stage-hangs-its-handler.md) | fixed |
| [A stage that the code lacked was taken for the end](applications/missing-stage-is-taken-for-the-end.md) | fixed |
| [A standstill went unnoticed if the member that died was a little slow](applications/skewed-absence-pays-twice.md) | fixed |
| [A static initialiser that read a record broke its class](applications/restarted-in-initialiser.md) | fixed |
| [A stuck handler halted every node on which it had begun](applications/stuck-handler-halts-nodes.md) | fixed |
| [A swapped stage ran twice, or never](applications/swapped-stage-runs-twice-or-never.md) | fixed |
| [A timer that waited for a slow clock lost its records](applications/slow-clock-expires-a-timers-records.md) | fixed |
| [A wait for a subclass of ReentrantLock halted its node](applications/wait-for-a-subclassed-lock-halts.md) | fixed |
| [A webhook's deleted secret stayed accepted](applications/deleted-webhook-secret-stays-accepted.md) | fixed |
| [A whole write after a scan got 413](applications/whole-write-after-a-scan-gets-413.md) | fixed |
| [A worker's emoji counted threefold, and its oversized answer passed for an outage](applications/workers-sizes-are-misjudged.md) | fixed |
| [A worker's history showed an answer that was never given](applications/history-shows-an-answer-that-was-never-given.md) | fixed |
| [A worker's query of a busy key got 413](applications/worker-query-of-a-busy-key-gets-413.md) | fixed |
| [A worker's restart reordered a key's timers](applications/worker-restart-reorders-timers.md) | fixed |
| [A workflow paid or undid another item](applications/workflow-pays-or-undoes-another-item.md) | fixed |
| [A workflow's failure outlived its stage](applications/workflows-failure-outlives-its-stage.md) | fixed |
| [A wrong clock refused webhooks](applications/wrong-clock-refuses-webhooks.md) | fixed |
| [After a purge, a list had the name of an expired record](applications/purge-lists-an-expired-name.md) | fixed |
| [After a purge, a repeated event was called taken](applications/repeated-event-is-called-taken.md) | fixed |
| [An application got a secret's reference as text](applications/application-gets-a-secrets-reference-as-text.md) | fixed |
| [An application's `System.exit` passed for a planned stop](applications/applications-exit-passes-for-a-stop.md) | fixed |
| [An emoji stopped a worker's sequence for good](applications/queued-emoji-stops-a-sequence.md) | fixed |
| [An endless deadline hung the TypeScript client](applications/typescript-endless-deadline-hangs.md) | fixed |
| [An enum's stuck initialiser froze its node](applications/stuck-initialiser-freezes-the-node.md) | fixed |
| [An event dropped a guard of the outbox](applications/event-drops-an-outbox-guard.md) | fixed |
| [An export cut records from a file with CRLF](applications/export-cuts-records-from-a-file-with-crlf.md) | fixed |
| [An order that its listener had cancelled was charged](applications/order-cancelled-by-its-listener-is-charged.md) | fixed |
| [An outcome that waited for its jar or worker was listed as failed](applications/waiting-outcome-is-listed-as-failed.md) | fixed |
| [An undo's input lost its time zone](applications/undo-message-arrives-changed.md) | fixed |
| [An upgrade put a literal secret into the log and the archive](applications/upgrade-logs-a-literal-secret.md) | fixed |
| [An upgrade stopped a node that had an unread setting](applications/upgrade-stops-a-node-with-an-unread-setting.md) | fixed |
| [An upgrade takes a misspelt setting for a leftover](applications/upgrade-takes-a-misspelt-setting.md) | fixed |
| [Archiving a large jar exhausted a small heap](applications/large-jar-exhausts-a-small-heap.md) | fixed |
| [Beside a paused node, ignored events shut out those with a route](applications/hanging-peer-starves-routed-events.md) | fixed |
| [Deploying again for a secret brought the founding jar back](applications/bare-deploy-reverts-the-jar.md) | fixed |
| [Deploying the running jar kept the old settings](applications/redeploy-keeps-the-old-settings.md) | fixed |
| [Deployments halted nodes whose disks were full](applications/deploy-halts-nodes-on-full-disks.md) | fixed |
| [Each undo of a stage read the first item's answer](applications/each-undo-reads-the-first-answer.md) | fixed |
| [Listing messages hung in a moving backlog](applications/messages-list-hangs-in-a-backlog.md) | fixed |
| [Many spent undos stopped a saga](applications/many-spent-undos-stop-a-saga.md) | fixed |
| [One clock that jumps ahead hides the time for a second](applications/jumping-clock-hides-the-time.md) | fixed |
| [One key's timers held up the others](applications/one-keys-timers-hold-up-the-others.md) | fixed |
| [One lost node made unrouted events get 503 for good](applications/lost-node-defers-unrouted-events-for-good.md) | fixed |
| [One slow clock in a bare majority let a call start after its deadline](applications/slow-clock-lets-a-late-call-start.md) | fixed |
| [One slow message shut its command's other runs out of its key](applications/slow-message-locks-out-its-key.md) | fixed |
| [One slow message starved a worker with one thread](applications/one-slow-message-starves-a-typescript-worker.md) | fixed |
| [Other keys' outage held a sound key's timers](applications/other-keys-outage-holds-a-sound-keys-timers.md) | fixed |
| [Outcome handlers that purged blocked each other](applications/purging-outcomes-block-each-other.md) | fixed |
| [Overdue timers fired in the order of their names](applications/overdue-timers-fire-in-order-of-name.md) | fixed |
| [Paging through many names never ended](applications/paging-through-names-never-ends.md) | fixed |
| [Purging the senders of stuck messages filled the disk](applications/purge-of-stuck-messages-fills-the-disk-and-halts.md) | fixed |
| [Slow commands to new keys starve a worker](applications/slow-commands-of-new-keys-starve-a-worker.md) | fixed |
| [Slow handlers take turns at a worker](applications/slow-handlers-take-turns-at-a-worker.md) | fixed |
| [Slow messages locked out a sound worker](applications/slow-messages-lock-out-a-sound-worker.md) | fixed |
| [Some stuck messages were never tried again](applications/stuck-message-is-never-retried.md) | fixed |
| [The built-in outbox could not delete on a full disk](applications/outbox-cannot-delete-on-a-full-disk.md) | fixed |
| [The feed dated a record's expiry by one wrong clock](applications/feed-dates-expiry-by-one-wrong-clock.md) | fixed |
| [The hold after a full restart missed timers and messages](applications/restart-hold-missed-timers.md) | fixed |
| [The libraries' records used up a chain's kept names](applications/libraries-use-up-kept-names.md) | fixed |
| [The manual's ID for Adyen dropped failed captures](applications/manuals-adyen-id-drops-failed-captures.md) | fixed |
| [The manual's route for Stripe took no dispute](applications/manuals-stripe-route-takes-no-dispute.md) | fixed |
| [The manual's way to add a setting failed for the first one](applications/first-setting-cannot-be-appended.md) | fixed |
| [The marketplace took negative prices](applications/marketplace-takes-negative-prices.md) | fixed |
| [The outbox took a chain that it could not follow](applications/outbox-takes-a-chain-it-cannot-follow.md) | fixed |
| [The outbox took a message that it could not send](applications/outbox-takes-a-message-it-cannot-send.md) | fixed |
| [The timer of an upgraded chain lost its record](applications/upgraded-chains-timer-loses-its-record.md) | fixed |
| [The tutorial called a refused refund refunded](applications/tutorial-calls-a-refused-refund-refunded.md) | fixed |
| [The tutorial forgot a delivery after a cancel](applications/tutorial-forgets-a-delivery-after-a-cancel.md) | fixed |
| [Three things failed on a node that a worker's manual or kit allowed](applications/workers-differ-from-their-kit.md) | fixed |
| [Timers, messages and the test kit missed each other's limits](applications/flows-missed-each-others-limits.md) | fixed |
| [Twenty slow messages starved a worker with one thread](applications/twenty-slow-messages-starve-a-worker.md) | fixed |
| [Two equal items with arrays stopped a workflow](applications/equal-arrays-stop-a-stage.md) | fixed |
| [Two events shared one ID](applications/two-events-share-one-id.md) | fixed |
| [Two paused machines sent a late call, and repeated a keyed one](applications/two-paused-machines-send-a-late-call.md) | fixed |
| [Undoing replaced the value that had ended a wait](applications/undoing-replaces-a-waits-value.md) | fixed |
| [`semel deploy` says that nothing was deployed after an attempt in doubt](applications/deploy-denies-an-attempt-in-doubt.md) | fixed |
| [`semel key show` kept a purged key's timers and refusals for a while](applications/key-show-keeps-a-purged-keys-timer-and-refusals.md) | fixed |
| [`semel send` never got past purged keys](applications/send-never-gets-past-purged-keys.md) | fixed |
| [`semel send` ran on a key with an unseen character](applications/send-runs-on-a-key-with-an-unseen-character.md) | fixed |
| [`settled` waited for a pass over another destination's backlog](applications/settled-waits-for-a-pass-over-the-backlog.md) | fixed |
| [A jar that renamed a setting was deployed with its default](applications/renamed-setting-is-deployed-with-its-default.md) | obsolete |
| [A leftover setting refused a jar with a new, optional one](applications/leftover-setting-refuses-an-optional-one.md) | obsolete |
| [A name that was listed for the next jar let a restart take a default](applications/listed-name-lets-a-restart-take-a-default.md) | obsolete |
| [A new disk refused every deployment after a rename](applications/new-disk-refuses-every-deploy-after-a-rename.md) | obsolete |
| [A node that had missed a deployment could not start first](applications/node-that-missed-a-deploy-starts-first.md) | obsolete |
| [A setting for the next jar could stop a restart](applications/next-jars-setting-stops-a-restart.md) | obsolete |
| [A setting of the next jar kept nodes down](applications/new-setting-keeps-nodes-down.md) | obsolete |
| [A setting's old name kept every node from loading its jars](applications/kept-old-name-stops-every-node.md) | obsolete |
| [After a deployment, a restart took a misspelt setting](applications/restart-after-a-deploy-takes-a-misspelt-setting.md) | obsolete |
| [An upgrade forgot a renamed setting](applications/upgrade-forgets-a-renamed-setting.md) | obsolete |
| [Lifted bars with long keys kept new bars from spreading](applications/lifted-bars-overfill-a-request.md) | obsolete |

## Cluster

| Page | Status |
|---|---|
| [A node that was paused or cut off is ready before it knows of its lag](cluster/reconnected-node-is-ready-too-soon.md) | open |
| [A service whose calls all hang holds other services' calls during a move](cluster/hung-calls-hold-sound-ones-at-a-move.md) | open |
| [During an upgrade, a repair can wait for a node of the earlier release](cluster/healing-picks-a-node-of-an-earlier-release.md) | open |
| [A clean stop counted as a partition](cluster/clean-stop-counts-as-a-partition.md) | fixed |
| [A cluster was called ready although a stop would end its service](cluster/ready-although-a-stop-ends-service.md) | fixed |
| [A dead node that returned at a new address stayed dead](cluster/dead-node-at-a-new-address-stays-dead.md) | fixed |
| [A dead node that returned halted the others](cluster/returning-dead-node-halts-the-cluster.md) | fixed |
| [A dead node that returned put majorities into one region](cluster/returning-dead-node-crowds-a-region.md) | fixed |
| [A drained node with a full disk kept its group](cluster/drained-node-with-a-full-disk-keeps-its-group.md) | fixed |
| [A fail-over after restarts in turn passed for a full restart](cluster/rolling-restart-passes-for-a-full-one.md) | fixed |
| [A feed's token was withdrawn as soon as its file was missing](cluster/missing-feed-token-ends-an-export.md) | fixed |
| [A flood of `/healthz` or `/metrics` starved `/healthz`](cluster/flood-starves-the-health-check.md) | fixed |
| [A folder that could not be searched withdrew a webhook's secret](cluster/unsearchable-folder-withdraws-a-webhook-secret.md) | fixed |
| [A group of three had its majority in one zone](cluster/three-member-group-lives-in-one-zone.md) | fixed |
| [A hand-over made a node unready for a moment](cluster/hand-over-makes-a-node-unready.md) | fixed |
| [A hiccup cost a node its groups after it had passed](cluster/hand-over-outlives-its-reason.md) | fixed |
| [A leaked token worked until three rolling restarts ended](cluster/leaked-token-needs-restarts.md) | fixed |
| [A leaver with an empty disk was ready if no primary answered it](cluster/wiped-leaver-is-ready-while-no-primary-answers.md) | fixed |
| [A leaver with an empty disk was ready while it copied](cluster/wiped-leaver-is-ready-while-it-copies.md) | fixed |
| [A member that was to leave never rejoined with an empty disk](cluster/leaver-with-an-empty-disk-stays-out.md) | fixed |
| [A move passed through a majority in one region](cluster/a-move-crowds-a-region.md) | fixed |
| [A move put three members of a group in one zone](cluster/moves-put-three-in-one-zone.md) | fixed |
| [A node of an earlier release was added, and could take no replica](cluster/node-of-an-earlier-release-is-added.md) | fixed |
| [A node that had been given up and removed stopped the cluster](cluster/removed-node-stops-the-cluster.md) | fixed |
| [A node that returns at once slows healing down](cluster/early-return-slows-healing.md) | fixed |
| [A node that was stopped during its boot exited with 143](cluster/stop-during-the-boot.md) | fixed |
| [A node with no replica failed its probe while another node was frozen](cluster/spare-nodes-probe-hangs.md) | fixed |
| [A receiver of build e92b62ad took dry runs](cluster/dry-run-is-taken.md) | fixed |
| [A removal that left only drained members never ended](cluster/remove-leaves-only-drained-members.md) | fixed |
| [A replacement with swapped nodes said that it was done](cluster/swapped-replace-says-done.md) | fixed |
| [A returning node was ready while it lacked large entries](cluster/returning-node-is-ready-while-it-lags.md) | fixed |
| [A shredded operator's token locked a node out](cluster/shredded-operator-token-locks-a-node-out.md) | fixed |
| [A stale `node.token` revived an operator's token](cluster/stale-node-token-revives-a-token.md) | fixed |
| [A successor of the dead member's own release was refused](cluster/old-successor-is-refused-though-it-fits.md) | fixed |
| [A token with `show` read the jars' settings](cluster/show-token-reads-the-jars-settings.md) | fixed |
| [A tracing collector's secret reached the log](cluster/collectors-secret-reaches-the-log.md) | fixed |
| [Adding a node made slow calls unknown](cluster/optional-move-drops-slow-calls.md) | fixed |
| [An effect could be given up while its fenced call still ran](cluster/removed-destination-resolves-too-early.md) | fixed |
| [An emptied token file revoked nothing](cluster/emptied-token-file-revokes-nothing.md) | fixed |
| [An export failed if its first node was in no cluster yet](cluster/export-fails-on-a-blank-first-node.md) | fixed |
| [An intermediate certificate expired unannounced](cluster/intermediate-expires-unannounced.md) | fixed |
| [An unreadable secret refused every webhook](cluster/unreadable-secret-refuses-every-webhook.md) | fixed |
| [Answered requests lacked their audit lines](cluster/answered-requests-lack-audit-lines.md) | fixed |
| [Calls hung once the authority's file was gone](cluster/authority-file-removed-hangs-calls.md) | fixed |
| [Commands said "no such path" during an upgrade](cluster/no-such-path-at-an-earlier-release.md) | fixed |
| [Every user of a machine could read a node's data](cluster/data-folder-is-open-to-all.md) | fixed |
| [Healing copied replicas as fast as the network allowed](cluster/healing-has-no-pace.md) | fixed |
| [Healing could fill a disk with one large group](cluster/large-group-fills-a-healing-disk.md) | fixed |
| [Healing stopped for good beside a node that was back](cluster/healing-ignores-a-returned-node.md) | fixed |
| [Killed nodes counted as a partition](cluster/killed-nodes-count-as-a-partition.md) | fixed |
| [Nodes held the operator's token](cluster/nodes-hold-the-operators-token.md) | fixed |
| [Nodes that stayed refused a majority that had moved](cluster/majority-move-is-refused-by-those-that-stay.md) | fixed |
| [Nodes that were killed during `init` never founded the cluster](cluster/killed-while-founding.md) | fixed |
| [One slow call held a hand-over for its whole timeout](cluster/one-slow-call-blocks-a-hand-over.md) | fixed |
| [Operators' commands failed on a cold or busy cluster](cluster/operators-commands-fail-in-a-view-change.md) | fixed |
| [Repeating a finished `nodes replace` or `remove` failed](cluster/finished-removal-cannot-be-rerun.md) | fixed |
| [The PostgreSQL guide kept a record's old value](cluster/rejected-line-leaves-an-old-value.md) | fixed |
| [The restart wait never ended beside silent members](cluster/restart-wait-never-ended.md) | fixed |
| [Two processes that claimed one node's address displaced each other](cluster/two-processes-claim-one-address.md) | fixed |
| [Unfinished health checks filled the heap](cluster/unfinished-health-checks-fill-the-heap.md) | fixed |
| [`check-upgrade` ignored the deployed settings](cluster/check-upgrade-ignores-the-deployed-settings.md) | fixed |
| [`check-upgrade` missed a chosen key in a backlog](cluster/check-upgrade-misses-a-chosen-key-in-a-backlog.md) | fixed |
| [`check-upgrade` printed a secret](cluster/check-upgrade-prints-a-secret.md) | fixed |
| [`may-stop` counted a member whose disk had stopped](cluster/may-stop-counts-a-stuck-disk.md) | fixed |
| [`nodes add` committed addresses at which nothing listened](cluster/nodes-add-takes-dead-addresses.md) | fixed |
| [`nodes add` ended a drain](cluster/nodes-add-ends-a-drain.md) | fixed |
| [`nodes may-stop` ignored broken links](cluster/may-stop-ignores-broken-links.md) | fixed |
| [`semel certs` signed with the key of a retired authority](cluster/certs-signs-with-the-retired-key.md) | fixed |
| [`semel status` gave advice that did not work for another spelling of an address](cluster/status-fails-on-another-spelling.md) | fixed |
| [`semel status` said "unreachable" and gave no reason](cluster/status-says-unreachable-with-no-reason.md) | fixed |
| [A hot group went round a cluster whose nodes were all too slow for it](cluster/hot-group-goes-round.md) | obsolete |

## Effects

| Page | Status |
|---|---|
| [A keyed retry acts twice if every machine that is heard has stood still](effects/every-machine-stands-still.md) | open |
| [After a power cut, a refusal that is no known decline waits for an operator](effects/bare-refusal-waits-for-a-release.md) | open |
| [An effect that was stored at level 12 does not keep its name](effects/effects-stored-at-level-12-have-no-marks.md) | open |
| [Many deadlines at once still cause refusals on a small heap](effects/many-deadlines-on-a-small-heap.md) | open |
| [One fast clock holds keyed retries after another node restarts](effects/fast-clock-holds-retries-after-a-restart.md) | open |
| [Stalls that the rules of level 12 leave](effects/stalls-of-level-12.md) | open |
| [Three kinds of call need an operator for no reason](effects/needless-holds-and-unknowns.md) | open |
| [Trials in an outage leave at-most-once effects unknown](effects/trials-become-unknown.md) | open |
| [A backup's wrong clock stops keyed retries](effects/backups-clock-stops-keyed-retries.md) | accepted |
| [A POST that was never sent stopped the retry of an equal one](effects/held-post-stops-its-twin.md) | fixed |
| [A Stripe object with no ID was unknown](effects/stripe-object-without-an-id-is-unknown.md) | fixed |
| [A Stripe schedule succeeded before its first payment](effects/stripe-schedules-first-invoice-reads-as-paid.md) | fixed |
| [A URL that was down for all hid one node's cut route to another](effects/dead-url-hides-a-cut-route.md) | fixed |
| [A backlog does not use all of a small limit](effects/small-limit-is-not-used-up.md) | fixed |
| [A backlog keeps a small receiver flooded](effects/backlog-keeps-a-receiver-flooded.md) | fixed |
| [A bare give-up closed an effect that got a 403 after the operator's look](effects/give-up-closes-an-unknown-after-403.md) | fixed |
| [A burst of commands that each take the next record got 429](effects/queue-on-disk-refuses-a-burst.md) | fixed |
| [A burst of compressed answers deposes its primary](effects/compressed-answers-stall-the-loop.md) | fixed |
| [A burst of large answers deposes its primary](effects/large-answers-stall-the-loop.md) | fixed |
| [A call that a full restart held could be resolved while a lost history's attempt was still running](effects/held-call-is-given-up-while-a-lost-one-runs.md) | fixed |
| [A call that the provider had declined was withdrawn after a full restart](effects/declined-call-is-withdrawn-after-a-restart.md) | fixed |
| [A call that was cancelled before it was emitted acted after a fail-over](effects/call-cancelled-before-it-was-emitted-acts.md) | fixed |
| [A call that was cancelled during its claim was sent after a fail-over](effects/cancelled-call-keeps-its-mark-during-a-claim.md) | fixed |
| [A call that was held after a full restart was shown as not having acted](effects/held-call-shows-as-not-acted.md) | fixed |
| [A call with a chosen key left after the archive's gate had shut](effects/claimed-call-passes-a-shut-gate.md) | fixed |
| [A cancelled DELETE was sent after an equal one had succeeded](effects/cancelled-twin-acts-again.md) | fixed |
| [A cancelled call acted after its twin had been refused](effects/cancelled-call-acts-after-its-twin-was-refused.md) | fixed |
| [A cancelled call waited for nobody](effects/cancelled-call-waits-for-nobody.md) | fixed |
| [A cancelled call waits for a lost report](effects/cancelled-call-waits-for-a-lost-report.md) | fixed |
| [A cancelled call was charged after a full restart](effects/cancelled-call-is-charged-after-a-restart.md) | fixed |
| [A cancelled call was written later](effects/cancelled-call-is-written-later.md) | fixed |
| [A chosen key turned a clash into a success](effects/chosen-key-turns-a-clash-into-success.md) | fixed |
| [A chosen key was not claimed across a destination's URLs](effects/chosen-key-is-not-claimed-across-urls.md) | fixed |
| [A compressed OAuth token was never read](effects/compressed-token-is-never-read.md) | fixed |
| [A decline after a full restart freed its key](effects/decline-after-a-restart-frees-its-key.md) | fixed |
| [A declined Stripe invoice was paid twice](effects/stripe-declined-invoice-is-charged-twice.md) | fixed |
| [A declined call was decided again at another address](effects/unproven-refusal-loses-its-mark.md) | fixed |
| [A declined change of a Stripe subscription read as paid](effects/stripe-declined-upgrade-reads-as-paid.md) | fixed |
| [A drain that left large effects open killed every replica](effects/drain-kills-every-replica.md) | fixed |
| [A duplicate of another call passes for a success](effects/duplicate-of-another-call-passes-for-success.md) | fixed |
| [A fail-over forgot a counted reservation, and a restored receiver acted twice](effects/fail-over-forgets-a-counted-reservation.md) | fixed |
| [A fail-over left hundreds of answered at-most-once calls unknown](effects/answered-calls-become-unknown.md) | fixed |
| [A first retry waited behind every effect that kept failing](effects/first-retry-waits-behind-stuck-effects.md) | fixed |
| [A first retry waits behind a batch that has begun to fail](effects/first-retry-waits-behind-a-bad-batch.md) | fixed |
| [A former primary could still call after it had been heard](effects/former-primary-calls-after-it-was-heard.md) | fixed |
| [A gateway's own reply passes for the provider's verdict](effects/gateway-passes-for-the-provider.md) | fixed |
| [A gateway's page counted as a success](effects/html-page-without-its-type-succeeds.md) | fixed |
| [A hand-over made every refusal that waited for a release unknown](effects/hand-over-makes-held-refusals-unknown.md) | fixed |
| [A hand-over ran every waiting outcome first](effects/hand-over-runs-every-retry.md) | fixed |
| [A hand-over started unkeyed calls while it waited for others](effects/hand-over-starts-calls-and-drops-them.md) | fixed |
| [A held refusal kept its own handler from running](effects/held-refusal-holds-its-handler.md) | fixed |
| [A kept refusal had neither its body nor the provider's answer](effects/refused-call-loses-its-body.md) | fixed |
| [A key that was claimed in the old form acted twice](effects/old-claim-makes-a-key-young.md) | fixed |
| [A key's history showed a destination's credential](effects/history-shows-a-credential.md) | fixed |
| [A keyed call's refusal was believed after every member had restarted](effects/refusal-is-believed-after-a-full-restart.md) | fixed |
| [A keyed destination's unkeyed calls missed three protections of at-most-once calls](effects/unkeyed-calls-miss-three-protections.md) | fixed |
| [A keyed effect in doubt lost its key behind the backlog](effects/keyed-doubt-waits-behind-the-backlog.md) | fixed |
| [A late answer about a key halted the primary](effects/late-key-answer-halts-the-primary.md) | fixed |
| [A late claim took a key that had been given back](effects/late-claim-takes-a-freed-key.md) | fixed |
| [A list of effects had no bound in bytes](effects/list-of-effects-has-no-size-limit.md) | fixed |
| [A long list or a PDF was read again and again](effects/stripe-long-list-is-read-again-and-again.md) | fixed |
| [A loop that its group had left wrote a call after an operator's repeat](effects/former-loop-writes-after-a-repeat.md) | fixed |
| [A marked replay under a key from before an upgrade read as a success](effects/marked-replay-of-an-old-key-reads-as-done.md) | fixed |
| [A message to the outbox could choose a provider's key](effects/message-to-the-outbox-may-choose-a-key.md) | fixed |
| [A new effect did not pass a backlog at calls-per-second](effects/new-effect-waits-at-a-rate-limit.md) | fixed |
| [A new group forgot its claims early, and a waiting call acted again](effects/new-group-forgets-its-claims.md) | fixed |
| [A new primary forgot Retry-After](effects/restart-forgets-retry-after.md) | fixed |
| [A new primary took effects that always fail for an outage](effects/failing-effects-throttle-a-new-primary.md) | fixed |
| [A node that did not declare a destination passed for one that reached it](effects/undeclared-passes-for-reachable.md) | fixed |
| [A node's restart let two equal repeats pass](effects/restart-lets-equal-repeats-pass.md) | fixed |
| [A once name lapsed although a failed run had met it in a queue](effects/name-met-while-queued-lapses.md) | fixed |
| [A once name lapsed while something still needed it](effects/once-name-lapses-while-it-is-needed.md) | fixed |
| [A page that began with a comment counted as a success](effects/page-with-a-prolog-succeeds.md) | fixed |
| [A paid call read as refused after all disks were put back](effects/paid-call-is-refused-after-snapshots.md) | fixed |
| [A paid key is withdrawn after a rename](effects/paid-key-is-withdrawn-after-a-rename.md) | fixed |
| [A paid key was withdrawn after a new token](effects/paid-key-is-withdrawn-after-a-new-token.md) | fixed |
| [A pause did not hold when a destination went back to an earlier kind](effects/kind-changed-again-ends-a-pause.md) | fixed |
| [A paused destination sent again once its kind was changed](effects/new-kind-ends-a-pause.md) | fixed |
| [A paused primary was forgotten once its group had moved](effects/paused-primary-leaves-its-group.md) | fixed |
| [A payment at a card reader got a verdict too early](effects/stripe-reader-timeout-reads-as-refused.md) | fixed |
| [A payment that Adyen goes on trying was refused](effects/adyen-rescued-payment-is-charged-twice.md) | fixed |
| [A payment whose request was misread counted as moving no money](effects/unread-request-passes-for-an-offer.md) | fixed |
| [A pending outcome that is due cannot be discarded](effects/due-outcome-cannot-be-discarded.md) | fixed |
| [A planned stop dropped a keyed provider's refusals](effects/planned-stop-drops-keyed-declines.md) | fixed |
| [A planned stop drops keyed refusals beyond 8 MiB](effects/planned-stop-drops-large-declines.md) | fixed |
| [A product's ID passed for another operation](effects/stripe-product-named-tokens-is-refused-though-changed.md) | fixed |
| [A provider that closed idle connections soon got no calls from a distant group](effects/new-connection-waits-two-round-trips.md) | fixed |
| [A provider's true answer was taken for a page](effects/true-answer-is-taken-for-a-page.md) | fixed |
| [A purging run's refused call kept the customer](effects/purging-runs-refusal-keeps-its-bodies.md) | fixed |
| [A raised key-lifetime had no effect while any effect was open](effects/raised-key-lifetime-is-ignored.md) | fixed |
| [A receiver never heard that a restored history's effects were closed](effects/retired-destination-never-reported.md) | fixed |
| [A receiver that is slow and then hangs delays a new view](effects/slow-receiver-delays-a-new-view.md) | fixed |
| [A refusal freed a key that was claimed in the old form](effects/refusal-frees-an-old-claim.md) | fixed |
| [A refused repeat took a turn](effects/refused-repeat-takes-a-turn.md) | fixed |
| [A release with nothing to release stopped the calls](effects/repeated-release-stops-calls.md) | fixed |
| [A removal that Stripe had only staged read as done](effects/stripe-staged-item-removal-reads-as-done.md) | fixed |
| [A repeat at a new host overtook a running equal call](effects/moved-repeat-overtakes-a-running-call.md) | fixed |
| [A repeat paid again at a new account](effects/repeat-pays-again-at-a-new-account.md) | fixed |
| [A repeat that waited paid again](effects/waiting-repeat-pays-again.md) | fixed |
| [A repeat that waited through a move acted after an equal call](effects/waiting-repeat-acts-twice-after-a-move.md) | fixed |
| [A repeat that was cancelled before it was sent still acted](effects/cancelled-repeat-is-sent.md) | fixed |
| [A reply that was not HTTP was quoted, with its secret](effects/bad-reply-is-quoted.md) | fixed |
| [A reserved call acted long after its deadline](effects/reserved-call-acts-long-after-its-deadline.md) | fixed |
| [A restored log issued a sequence that the lost log had given up](effects/given-up-sequence-issued-again.md) | fixed |
| [A retried clash read as a success](effects/retried-clash-reads-as-success.md) | fixed |
| [A rolling restart left a keyed destination's unkeyed calls unknown](effects/planned-stop-drops-unkeyed-calls.md) | fixed |
| [A rolling upgrade from an unreleased build halted its nodes](effects/kept-refusal-halts-b95889b1.md) | fixed |
| [A rolling upgrade sent a cancelled call](effects/upgrade-sends-a-cancelled-call.md) | fixed |
| [A rule for an empty text matched any object or list](effects/empty-text-rule-matches-any-object.md) | fixed |
| [A rule missed a decimal code](effects/rule-misses-a-decimal-code.md) | fixed |
| [A rule read only the first header of its name](effects/header-rule-reads-one-value.md) | fixed |
| [A run of bad effects slowed a quiet backlog](effects/bad-run-slows-a-quiet-backlog.md) | fixed |
| [A run of pending debits opened the breaker](effects/pending-debits-open-the-breaker.md) | fixed |
| [A second full restart forgot a key's age](effects/second-restart-forgets-a-keys-age.md) | fixed |
| [A second full restart freed a timer's call](effects/second-restart-frees-a-timers-call.md) | fixed |
| [A service whose 429s are slow is flooded](effects/slow-429-is-flooded.md) | fixed |
| [A settled command got 202 while another service had a backlog](effects/settled-waits-for-anothers-backlog.md) | fixed |
| [A shared key was retried past its lifetime](effects/shared-key-is-retried-past-its-lifetime.md) | fixed |
| [A shared key was sent to another account](effects/shared-key-is-sent-to-another-account.md) | fixed |
| [A short outage let a waiting call pay again](effects/outage-lets-a-waiting-twin-pay-again.md) | fixed |
| [A slow archive starved chosen keys and events for good](effects/slow-archive-starves-answers.md) | fixed |
| [A slow outcome handler turned answers into unknowns](effects/answers-pile-up-and-become-unknown.md) | fixed |
| [A waiting effect outlasts another's claim to its key](effects/waiting-effect-outlasts-a-later-claim.md) | fixed |
| [A waiting repeat ignored a success that an operator had resolved](effects/waiting-repeat-ignores-a-resolved-success.md) | fixed |
| [A withdrawn fenced call acted](effects/withdrawn-fenced-call-acts.md) | fixed |
| [After a change of host, an effect could be given up while an equal call ran](effects/resolve-after-a-move-asks-one-host.md) | fixed |
| [After a full restart, a keyed call was sent to a new account although a lost history had made it](effects/lost-call-is-repeated-at-a-new-account.md) | fixed |
| [After a power cut, a declined card waited for an operator](effects/decline-after-a-power-cut-needs-an-operator.md) | fixed |
| [After a restart or a spill, another order's duplicate counted as a success](effects/restart-turns-a-clash-into-success.md) | fixed |
| [An address that closed each new connection was kept again](effects/address-that-closes-during-a-hold-is-kept.md) | fixed |
| [An address that closed every connection was never left](effects/address-that-drops-calls-is-kept.md) | fixed |
| [An authentication at Adyen read as a payment](effects/adyen-authentication-alone-ships-the-goods.md) | fixed |
| [An effect clashes with its own claim](effects/effect-clashes-with-its-own-claim.md) | fixed |
| [An effect could be given up while an equal keyed call ran](effects/resolve-ignores-an-equal-call.md) | fixed |
| [An effect could fall into doubt between a look and a resolve](effects/resolve-misses-a-new-doubt.md) | fixed |
| [An effect that may have acted showed ACTED no](effects/given-up-effect-shows-as-not-acted.md) | fixed |
| [An effect that was never made was said to be closed at its receiver](effects/closed-id-passes-for-the-effect.md) | fixed |
| [An effect that was set aside on disk took another's `duplicate` for its success](effects/spilling-turns-a-clash-into-success.md) | fixed |
| [An effect was withdrawn though its shared key had been paid](effects/shared-key-is-withdrawn-though-paid.md) | fixed |
| [An effect with a shared key was shown as not having acted](effects/shared-key-shows-as-not-acted.md) | fixed |
| [An idle node with many groups ran out of file descriptors](effects/many-groups-use-up-descriptors.md) | fixed |
| [An open breaker's trial was spent though no call left](effects/unsent-trial-is-spent.md) | fixed |
| [An operator's repeat was sent while an equal call ran](effects/repeat-overtakes-an-equal-call.md) | fixed |
| [An order that PayPal was authorizing read as refused](effects/paypal-running-authorization-reads-as-refused.md) | fixed |
| [An outage made every call unknown whose key the provider ignores](effects/outage-makes-unkeyed-calls-unknown.md) | fixed |
| [An outage that was reported in 200s made a whole backlog unknown](effects/outage-in-a-200-makes-the-backlog-unknown.md) | fixed |
| [An outage turned a clash into a success](effects/outage-turns-a-clash-into-success.md) | fixed |
| [An outcome handler that failed slowly stopped its destination's calls](effects/slow-failing-outcomes-stop-calls.md) | fixed |
| [An overdue call left just after its primary's clock was set back](effects/overdue-call-leaves-after-a-clock-jump.md) | fixed |
| [An unknown call no longer waited for a lost history's attempt](effects/unknown-call-forgets-its-restart.md) | fixed |
| [An unknown effect hid behind the backlog](effects/unknown-effect-hides-behind-backlog.md) | fixed |
| [An update of a PayPal order was sent again and again](effects/paypal-update-is-sent-again-and-again.md) | fixed |
| [An upgrade let a running call be repeated](effects/upgrade-lets-a-running-call-be-repeated.md) | fixed |
| [An upgrade moved a retry to another path](effects/upgrade-moves-a-retry-to-another-path.md) | fixed |
| [An upgrade paused a destination that had been resumed](effects/upgrade-brings-back-a-pause.md) | fixed |
| [Answers that waited for effects filled the heap](effects/waiting-answers-fill-the-heap.md) | fixed |
| [Answers to calls in flight exhausted the heap](effects/answers-fill-the-heap.md) | fixed |
| [At-most-once calls went on with a refused OAuth token](effects/refused-token-leaves-more-calls-unknown.md) | fixed |
| [Calls to a URL with a last slash went to the path without it](effects/url-loses-its-last-slash.md) | fixed |
| [Clearing an alarm sent cancelled calls](effects/cleared-alarm-sends-cancelled-calls.md) | fixed |
| [Control calls ignored Retry-After](effects/control-calls-ignore-retry-after.md) | fixed |
| [Effects in progress blocked the backlog after a restart](effects/in-progress-effects-block-the-backlog.md) | fixed |
| [Effects on disk were never tried again while others kept failing](effects/failing-effects-starve-those-on-disk.md) | fixed |
| [Effects that kept failing passed for an outage, and starved those that no longer failed](effects/failing-retries-pass-for-an-outage.md) | fixed |
| [Equal calls could not be repeated after their URL was corrected](effects/corrected-url-bars-equal-calls.md) | fixed |
| [Equal calls were never sent after their host was corrected](effects/moved-host-strands-equal-calls.md) | fixed |
| [Fields of events and answers were changed on their way](effects/filled-text-is-changed.md) | fixed |
| [Final answers of Adyen's v72 waited for an operator](effects/adyen-final-answers-wait-for-an-operator.md) | fixed |
| [Forbidden calls stalled an at-most-once destination with OAuth](effects/forbidden-calls-stall-the-others.md) | fixed |
| [Giving up a rejected effect closed one that had become unknown](effects/give-up-closes-a-new-unknown.md) | fixed |
| [Halfway through an upgrade, an upgraded group paid twice](effects/upgraded-group-pays-twice.md) | fixed |
| [Idle groups kept their part of a declared rate](effects/idle-groups-keep-the-declared-rate.md) | fixed |
| [Inherited effects that always fail pass for an outage](effects/inherited-failures-pass-for-an-outage.md) | fixed |
| [Kept refusals counted towards the quota after a fail-over](effects/kept-refusals-fill-the-quota.md) | fixed |
| [Keyed answers crowded out at-most-once answers at a hand-over](effects/keyed-answers-crowd-out-at-most-once.md) | fixed |
| [Large pending outcomes that failed slowly stopped their destination's calls](effects/large-pending-outcomes-stop-calls.md) | fixed |
| [Large replies ended a node whose spool was full](effects/large-replies-beside-a-full-spool.md) | fixed |
| [Late timeouts sent calls back to a hung address](effects/late-timeouts-leave-the-good-address.md) | fixed |
| [Many cancelled calls with chosen keys were never withdrawn](effects/spilled-withdrawals-never-end.md) | fixed |
| [Many deadlines in a backlog stopped a group](effects/many-deadlines-stop-a-group.md) | fixed |
| [Most machines stood still, and keyed calls acted twice](effects/most-machines-stand-still.md) | fixed |
| [OAuth tokens were renewed late, and an expired one was used](effects/tokens-are-renewed-late.md) | fixed |
| [Old equal calls took no turns once their key was used again](effects/reused-key-lets-repeats-overtake.md) | fixed |
| [One Retry-After on a report stopped all effects to a receiver](effects/one-retry-after-stops-a-receiver.md) | fixed |
| [One clock that was a little fast doubled a call with a short-lived key](effects/short-key-lifetime-pays-twice.md) | fixed |
| [One forbidden call starved a destination with OAuth](effects/one-forbidden-call-starves-an-oauth-destination.md) | fixed |
| [One overdue call held every keyed call after a full restart](effects/one-deadline-holds-keyed-calls-after-a-restart.md) | fixed |
| [One repeat sent equal calls twice](effects/one-repeat-sends-equal-calls-twice.md) | fixed |
| [One resolve of several equal calls refused some](effects/bulk-resolve-of-equal-calls-fails.md) | fixed |
| [One wrong clock spoilt signatures and the ages of keys](effects/wrong-clock-stops-signed-calls.md) | fixed |
| [PayPal orders for a card form or a bank's page waited for an operator](effects/paypal-card-fields-order-waits.md) | fixed |
| [PayPal's preset misreads two replies](effects/paypal-preset-misreads-two-replies.md) | fixed |
| [Paying a paid Stripe invoice read as refused](effects/stripe-paid-invoice-reads-as-refused.md) | fixed |
| [Pending outcomes on disk waited for a service that they did not need](effects/pending-outcomes-wait-behind-retries.md) | fixed |
| [Refusals at a limit were in no metric](effects/refusals-at-a-limit-are-not-counted.md) | fixed |
| [Refusals that no handler heard were dropped](effects/newest-refusal-is-dropped.md) | fixed |
| [Refused calls that are cancelled after a release become unknown](effects/released-refusals-need-an-operator-each.md) | fixed |
| [Released refusals circled through the store while memory was full](effects/held-refusals-circle-through-the-store.md) | fixed |
| [Requests for a token ignored `Retry-After`](effects/token-requests-ignore-retry-after.md) | fixed |
| [Retries that would succeed starved among those that fail](effects/good-retries-among-bad-ones.md) | fixed |
| [Some of Adyen's successes were never heard](effects/adyen-session-is-never-heard.md) | fixed |
| [The feed exported a destination's credential](effects/feed-exports-a-credential.md) | fixed |
| [The first discard of a pending outcome on disk was refused](effects/spilled-outcome-cannot-be-discarded.md) | fixed |
| [The manual's refunds missed the events that undo them](effects/manuals-refunds-miss-their-reversals.md) | fixed |
| [The member that knew the time dialled too late](effects/witness-dials-too-late.md) | fixed |
| [Tracing rewrote a call's own header](effects/tracing-rewrites-a-calls-own-header.md) | fixed |
| [Two clashes with one key read as successes](effects/two-clashes-with-one-key-read-as-success.md) | fixed |
| [Two equal DELETEs with one chosen key were never sent](effects/equal-deletes-are-never-sent.md) | fixed |
| [Two overdue calls with one key acted](effects/two-overdue-calls-with-one-key-act.md) | fixed |
| [What can still be lost, doubled or wrong](effects/what-level-5-leaves-open.md) | fixed |
| [What could be lost or doubled at level 6](effects/what-level-6-leaves-open.md) | fixed |
| [With an archive, a claim that could get no answer took 12 s to fail](effects/upgrade-with-an-archive-delays-calls.md) | fixed |
| [`Call.at` ignored `maxCallsPerThread`](effects/calls-at-one-url-pass-the-limit.md) | fixed |
| [`discard-refusals` forgot refusals before it listed them](effects/discard-refusals-forgets-before-it-lists.md) | fixed |
| [`resolve` gave the handler an answer that nobody had given](effects/resolve-invents-an-answer-for-good.md) | fixed |
| [A Stripe subscription with a pending bank debit reads as paid](effects/stripe-pending-debit-reads-as-paid.md) | obsolete |
| [A change to a subscription's item succeeded with its invoice unpaid](effects/items-unpaid-invoice-reads-as-paid.md) | obsolete |
| [A change to a subscription's item was judged by a later invoice](effects/item-is-judged-by-a-later-invoice.md) | obsolete |
| [A dead or older node bars repeats of equal keyed calls](effects/absent-node-bars-keyed-repeats.md) | obsolete |
| [A key that was chosen before an upgrade has no claim](effects/key-chosen-before-an-upgrade-has-no-claim.md) | obsolete |
| [A late repeat read a pending debit as paid](effects/late-repeat-reads-a-pending-debit-as-paid.md) | obsolete |
| [A node of an earlier release keeps a lapsed key taken](effects/old-node-keeps-a-lapsed-key.md) | obsolete |
| [A record expired under the third of a chain of overlapping effects](effects/third-effect-misses-a-record.md) | obsolete |
| [A repeat is taken after an equal call was resolved as succeeded](effects/repeat-follows-a-resolved-success.md) | obsolete |
| [A repeat is taken after an equal call's unreported success](effects/repeat-follows-an-unreported-success.md) | obsolete |
| [A repeat reads an old key's replay as a success](effects/repeated-replay-of-an-old-key-reads-as-done.md) | obsolete |
| [A restart in an outage ended the slow-down](effects/restart-in-an-outage-ends-the-slow-down.md) | obsolete |
| [A run of untried effects that all fail held up the backlog behind it](effects/untried-failures-hold-up-a-backlog.md) | obsolete |
| [A short outage starved a provider with steady errors](effects/short-outage-slows-calls-for-a-minute.md) | obsolete |
| [A subscription that was made under its customer never settled](effects/customers-subscription-never-settles.md) | obsolete |
| [A subscription whose debit had failed read as paid](effects/void-invoice-reads-as-paid.md) | obsolete |
| [A third party's answers that suddenly grew passed the memory budget](effects/answers-suddenly-grow.md) | obsolete |
| [A trial with a pending set-up fee read as paid](effects/trial-with-a-pending-fee-reads-as-paid.md) | obsolete |
| [An earlier invoice made a change to a subscription unknown](effects/earlier-invoice-makes-an-update-unknown.md) | obsolete |
| [An effect can be given up while a ninth equal call runs](effects/resolve-ignores-a-ninth-equal-call.md) | obsolete |
| [An interrupted `recover keep` could not be run again](effects/interrupted-keep-cannot-be-rerun.md) | obsolete |
| [An upgrade through a Stripe schedule succeeded with its invoice unpaid](effects/schedules-declined-invoice-reads-as-paid.md) | obsolete |
| [Behind a gateway that strips the replay header, a pending debit read as paid](effects/stripped-replay-hides-a-pending-debit.md) | obsolete |
| [Calls with chosen keys never left groups whose commits were very slow](effects/slow-commits-starve-chosen-keys.md) | obsolete |
| [During an upgrade, a call with its own method got 500](effects/upgrade-fails-a-shaped-call.md) | obsolete |
| [More than eight cancelled equal calls are unknown though none has acted](effects/ninth-equal-call-pins-its-key.md) | obsolete |
| [One effect that always failed switched off the slow-down at a rate limit](effects/one-bad-effect-floods-a-rate-limit.md) | obsolete |
| [Reads of invoices exceeded the declared rate](effects/invoice-reads-exceed-the-declared-rate.md) | obsolete |
| [Retries that needed a new mark took more than half of `concurrency`](effects/retries-take-over-half-the-concurrency.md) | obsolete |

## Load

| Page | Status |
|---|---|
| [A disk's hiccup moves every group of a busy node](load/a-hiccup-moves-every-group.md) | open |
| [On a slow disk, the peak is refused more than by the previous release](load/slow-disk-refuses-the-peak.md) | open |
| [Ordinary trouble at the peak refuses orders for minutes](load/limits-of-level-12.md) | open |
| [Short cores refuse requests before they are full](load/short-cores-refuse-requests.md) | open |
| [Stalls under peak load whose cause is not known](load/unexplained-stalls.md) | open |
| [A JVM without tiers passed the compiler check](load/untiered-jvm-passes-the-compiler-check.md) | fixed |
| [A burst of listings stopped a node](load/listings-stop-a-node.md) | fixed |
| [A checkpoint's thread held up its whole node, which was then taken for down](load/writer-holds-up-a-safepoint.md) | fixed |
| [A cluster collapsed just beyond its room for key maps](load/beyond-the-room-for-maps.md) | fixed |
| [A cold cluster refuses requests while its load climbs](load/cold-start-refuses-requests.md) | fixed |
| [A cold node refused its first group's requests](load/grace-stays-on-the-old-loop.md) | fixed |
| [A hot group admitted orders while its calls ran seconds late](load/held-calls-were-no-debt.md) | fixed |
| [Compiled code took the wrong side of an if](load/compiler-takes-the-wrong-branch.md) | fixed |
| [Key maps took a handler's memory](load/key-maps-took-a-handlers-memory.md) | fixed |
| [Large replies to messages exhausted the heap](load/large-replies-to-messages-exhaust-the-heap.md) | fixed |
| [Listings at a node that lost its majority waited 30 s](load/listings-are-refused-late.md) | fixed |
| [Many look-ups of keys at once exhausted a primary's heap](load/key-lookups-exhaust-the-heap.md) | fixed |
| [Refused look-ups stopped a node](load/refused-look-ups-stop-a-node.md) | fixed |
| [Requests for deployments queued without limit](load/deployment-routes-queue-without-limit.md) | fixed |
| [Three JVMs crashed under a backlog, and the cause was never proved](load/jvm-crashed-under-a-backlog.md) | fixed |

## Network

| Page | Status |
|---|---|
| [A 401, 425 or 429 from a gateway that had passed the call on](network/turned-away-after-forwarding.md) | fixed |
| [A TLS reply that was cut short was kept as whole](network/cut-tls-reply-is-kept-as-whole.md) | fixed |
| [A body over the limit emptied a balancer](network/large-body-empties-the-balancer.md) | fixed |
| [A busy primary delayed a refusal](network/busy-primary-delays-a-refusal.md) | fixed |
| [A call that was cut within its head looked like one with an empty body](network/cut-head-has-no-length.md) | fixed |
| [A client could pose as a webhook's provider](network/client-poses-as-a-provider.md) | fixed |
| [A client that started beside another cluster's node could follow that cluster](network/client-starts-with-a-stranger.md) | fixed |
| [A crowd of TLS clients never got in](network/tls-crowd-never-gets-in.md) | fixed |
| [A fail-over brought back a wait that an operator had ended](network/retry-leaves-a-logged-wait.md) | fixed |
| [A forwarding node dropped a wait when the primary changed](network/forwarder-drops-a-wait.md) | fixed |
| [A forwarding node gave up on a slow query](network/forwarder-gives-up-on-a-slow-query.md) | fixed |
| [A gzip body whose checksum failed passed as whole](network/bad-gzip-passes-as-whole.md) | fixed |
| [A hand-over ended a wait with 202 before its timeout](network/hand-over-ends-waits-early.md) | fixed |
| [A long look-up broke other clients' commands](network/long-look-up-breaks-forwarding.md) | fixed |
| [A node that refused a new authority could no longer forward](network/refused-authority-stops-forwarding.md) | fixed |
| [A node with no majority took over a second to refuse](network/slow-refusal.md) | fixed |
| [A node without a majority took 3 s to refuse](network/minority-node-refuses-after-3-s.md) | fixed |
| [A node without tokens served its records under any name](network/any-host-name-is-served.md) | fixed |
| [A page of over 4 MiB could not be forwarded or listed](network/large-page-cannot-be-forwarded.md) | fixed |
| [A refused HTTP/2 stream made an effect act twice](network/stream-refused-after-forwarding.md) | fixed |
| [A wait that was sent again outlasted its deadline](network/client-wait-outlasts-its-deadline.md) | fixed |
| [A whole TLS reply was flagged as cut](network/whole-tls-reply-loses-its-body.md) | fixed |
| [An empty idempotency key in quotes dropped a command](network/empty-quoted-idempotency-key-drops-a-command.md) | fixed |
| [Another body got the first answer](network/other-body-same-fingerprint.md) | fixed |
| [Between a move and its `nodes add`, nodes answer 503 while every check passes](network/ready-while-forwards-fail.md) | fixed |
| [Clients moved to another cluster](network/clients-defect-to-another-cluster.md) | fixed |
| [Clients that knew two sites did not follow a restore](network/clients-do-not-follow-a-restore.md) | fixed |
| [Keys were counted in UTF-16](network/keys-are-counted-in-utf-16.md) | fixed |
| [Most of 300 waits got 503 at a second change of primary](network/forwarder-rations-waits-away.md) | fixed |
| [One `Error` in a callback stopped the client](network/one-callback-error-stops-the-client.md) | fixed |
| [One long URL stopped a node's forwarding](network/long-url-locks-out-forwarding.md) | fixed |
| [One long key failed other users' calls](network/long-key-stalls-the-client.md) | fixed |
| [Short deadlines locked the Java client out of a healthy node](network/short-deadlines-lock-out-the-client.md) | fixed |
| [Slow providers kept the connections that a sound one needed](network/slow-providers-starve-a-sound-one.md) | fixed |
| [Slow providers used up the file descriptors](network/slow-providers-use-up-the-descriptors.md) | fixed |
| [Stream resets and unfinished heads cost a client nothing](network/resets-and-unfinished-heads-are-free.md) | fixed |
| [TLS close_notify was ignored](network/tls-close-is-not-heard.md) | fixed |
| [The HTTP/2 server took any header name](network/http2-header-names-unchecked.md) | fixed |
| [The Java client said that a committed command was not applied](network/client-says-not-applied-behind-haproxy.md) | fixed |
| [The TypeScript client missed a successor at a new address](network/typescript-client-misses-a-fail-over.md) | fixed |
| [The TypeScript client sent a command after saying that it never ran](network/client-sends-a-command-after-saying-it-never-ran.md) | fixed |
| [The TypeScript client spent a whole deadline on a dead connection](network/typescript-client-waits-on-a-dead-connection.md) | fixed |
| [The TypeScript client still moved to a stranger at its only seed](network/typescript-client-still-defects.md) | fixed |
| [The client token can make any call through the built-in outbox](network/client-token-chooses-its-calls.md) | fixed |
| [Window updates froze a loop](network/window-updates-stall-a-loop.md) | fixed |
| [`close()` left calls open for ever](network/close-leaves-calls-open.md) | fixed |

## Receivers

| Page | Status |
|---|---|
| [A slewed clock stops the effects of receivers far from their database](receivers/slewed-clock-stops-distant-receivers.md) | open |
| [The libraries lack the guard against the compiler's fault](receivers/libraries-lack-the-compilers-guard.md) | open |
| [A bad block hid the end of a receiver's journal](receivers/journal-hides-a-bad-last-block.md) | fixed |
| [A busy receiver's compaction never ended](receivers/busy-receivers-compaction-never-ends.md) | fixed |
| [A copy of a receiver's journal could hold half a compaction, and open](receivers/copy-holds-half-a-compaction.md) | fixed |
| [A copy of a receiver's journal opened as a new, empty store](receivers/overtaken-copy-opens-empty.md) | fixed |
| [A look-up could take an error for an absent row](receivers/peek-takes-an-error-for-absence.md) | fixed |
| [A quiet session hid a commit that the standby lacked](receivers/quiet-session-hides-a-cancelled-commit.md) | fixed |
| [A receiver could not restart with the heap that it ran with](receivers/journal-outgrows-the-heap-at-start.md) | fixed |
| [A receiver reported a commit that its standby lacked](receivers/duplicate-before-the-standby-has-it.md) | fixed |
| [A receiver without leases takes an old view's effects](receivers/receiver-without-leases.md) | fixed |
| [A receiver's compaction that ran out of memory forgot effects](receivers/failed-compaction-forgets-effects.md) | fixed |
| [A second destination's lease let a restored receiver act twice](receivers/shared-lease-lets-a-restore-act-twice.md) | fixed |
| [A slewed clock still stopped the effects of many quiet receivers](receivers/slewed-clock-still-stops-quiet-receivers.md) | fixed |
| [A slewed database clock stopped a JdbcReceiver's effects](receivers/slewed-database-clock-stops-effects.md) | fixed |
| [A trigger's warning failed every first call](receivers/warning-at-commit-throttles-the-receiver.md) | fixed |
| [PgBouncer turned a commit into a rollback](receivers/pgbouncer-turns-commit-into-rollback.md) | fixed |
| [Renewals left gaps at a JdbcReceiver](receivers/renewals-leave-gaps-at-a-jdbc-receiver.md) | fixed |
| [Setting PostgreSQL's clock back lengthened leases](receivers/database-clock-set-back.md) | fixed |
| [The example receiver acted on half a call](receivers/python-receiver-acts-on-half-a-call.md) | fixed |
| [The example receiver lost an answered charge in a power cut](receivers/python-receiver-forgets-in-a-power-cut.md) | fixed |
| [The fence of another store opened a view](receivers/another-stores-fence-opens-a-view.md) | fixed |
| [`JdbcReceiver` needed to see the driver's classes](receivers/containers-driver-is-not-visible.md) | fixed |

## Replication

| Page | Status |
|---|---|
| [A group is down while a member that its majority needs takes a snapshot](replication/down-during-a-snapshot.md) | open |
| [A group that rewrites its rows faster than they travel is not copied](replication/group-outruns-its-snapshot.md) | open |
| [A node whose disk has little to spare catches up slowly](replication/cheap-disk-catches-up-slowly.md) | open |
| [A command is lost if its holder is put back and the others stay away](replication/holders-that-stay-away.md) | accepted |
| [A machine that is put back is missed if its peers stopped just after the snapshot](replication/put-back-by-a-moment.md) | accepted |
| [A backup that its group waited for caught up at 16 KiB a round trip](replication/awaited-backup-catches-up-slowly.md) | fixed |
| [A copy that booted beside a majority of originals never reported](replication/copy-that-booted-early-never-reports.md) | fixed |
| [A large group under writes could never be copied](replication/large-group-never-catches-up.md) | fixed |
| [A machine that was put back with its memory was missed if it soon wrote more than it lost](replication/put-back-machine-outruns-its-loss.md) | fixed |
| [A machine that was put back with its memory was never found out](replication/machine-put-back-with-its-memory.md) | fixed |
| [A member that had been cut off vouched for old disks and copies](replication/cut-off-member-vouches.md) | fixed |
| [A member that was cut off from its primary alone vouched for that primary's old volume](replication/half-cut-member-vouches.md) | fixed |
| [A new connection passed for the old one's close](replication/redial-passes-for-a-close.md) | fixed |
| [A new primary had kept no log for an absent member](replication/new-primary-kept-no-log.md) | fixed |
| [A node ran on another cluster's log and store](replication/another-clusters-files.md) | fixed |
| [A node that had just caught up died when it was handed groups](replication/take-over-after-catching-up.md) | fixed |
| [A node that was taken back to e92b62ad set its intact disk aside](replication/going-back-sets-the-disk-aside.md) | fixed |
| [A node voted on copied files that it had never synced](replication/power-cut-after-moving-folders.md) | fixed |
| [A node with a wrong MTU was deposed before it could blame itself](replication/bad-mtu-node-gets-groups-back.md) | fixed |
| [A pause just before a write sends a call late](replication/pause-before-a-write.md) | fixed |
| [A pause of all nodes counted as running time](replication/pause-counts-as-running-time.md) | fixed |
| [A peer that had missed a thousand boots discarded intact disks](replication/returning-peer-discards-intact-disks.md) | fixed |
| [A primary blamed its network while its backups were only recovering](replication/primary-blames-its-mtu.md) | fixed |
| [A primary that was put back kept other entries than its group had committed](replication/put-back-primary-keeps-other-entries.md) | fixed |
| [A primary whose large packets were lost kept its groups down](replication/primary-loses-large-packets.md) | fixed |
| [A replica missed a silence that fell between two of its ticks](replication/silence-between-two-ticks.md) | fixed |
| [A snapshot over a slow link never ended](replication/snapshot-over-a-slow-link.md) | fixed |
| [A snapshot's pace could keep it behind its group for ever](replication/pace-keeps-a-snapshot-behind.md) | fixed |
| [After two restarts, a hand-over waited for the slow disk that it fled](replication/hand-over-awaits-the-slow-disk.md) | fixed |
| [Entries of a missed epoch hid a full restart](replication/missed-epoch-hides-a-full-restart.md) | fixed |
| [Late advice made a member take its snapshot again](replication/late-advice-takes-a-second-snapshot.md) | fixed |
| [Nodes that were full of uncommitted entries stopped for good](replication/uncommitted-entries-fill-every-node.md) | fixed |
| [Old copies go on by themselves beside a member that saw them stop](replication/copies-beside-a-running-member.md) | fixed |
| [One old disk outweighed two complete copies](replication/moved-folders-let-an-old-volume-win.md) | fixed |
| [Snapshots of every node that are put back unmarked pass for a power cut](replication/unmarked-snapshot-of-every-node.md) | fixed |
| [The manual's way out of an endless restart wait did not work](replication/fourth-node-with-an-empty-folder.md) | fixed |
| [Two old volumes defeated the restart wait](replication/two-volumes-put-back.md) | fixed |

## Restore

| Page | Status |
|---|---|
| [A borrowed part can decay before it is replaced](restore/borrowed-part-decays-before-it-is-replaced.md) | open |
| [A schedule acts again when every disk is put back to before the upgrade](restore/schedule-runs-again-below-level-13.md) | open |
| [A take-over has one hole beside old nodes, and two needless refusals](restore/what-a-take-over-still-needs.md) | open |
| [A take-over shuts the old cluster out, and then refuses a gap that came after its trial](restore/drain-adds-a-gap-after-the-trial.md) | open |
| [A thousand sound restarts make a message unknown](restore/thousand-restarts-hold-a-message.md) | open |
| [The findings omit calls of an archive's second branch](restore/findings-omit-a-second-branchs-calls.md) | open |
| [A target that is put back to an older snapshot loses a message's run](restore/older-target-loses-a-messages-run.md) | accepted |
| [A `chown` of the archive, or a second port of its bucket, stopped calls](restore/chown-or-second-port-stops-calls.md) | fixed |
| [A `detached` line at the end of the file was ignored](restore/appended-detached-line-is-ignored.md) | fixed |
| [A backup that hears its primary does not tell of a detachment](restore/backup-with-a-primary-hides-a-detachment.md) | fixed |
| [A broken join could undo a success twice after a history was lost](restore/a-broken-join-undoes-twice.md) | fixed |
| [A bucket's replica at another port counted as the original](restore/bucket-copy-at-another-port-passes-for-complete.md) | fixed |
| [A call is repeated while a dropped call with its `once` name may be running](restore/dropped-names-call-is-repeated-too-soon.md) | fixed |
| [A call that a lost history had repeated was said never to have acted](restore/lost-repeat-reads-as-never-acted.md) | fixed |
| [A call that ended inside a gap was in no finding](restore/findings-miss-a-call-that-ended-in-a-gap.md) | fixed |
| [A call that waited in a sequence or a saga acted twice after a restore](restore/waiting-call-acts-twice-after-a-restore.md) | fixed |
| [A cancellation that a restore dropped still withdrew a follow-on](restore/dropped-cancellation-still-withdraws-a-follow-on.md) | fixed |
| [A cancelled call waits for a holder of its key that a restore dropped](restore/cancelled-call-waits-for-a-dropped-holder.md) | fixed |
| [A card is charged at two providers if a backup is restored with its own cluster file](restore/restore-with-an-earlier-url.md) | fixed |
| [A card was charged twice after a restore, if the url had changed](restore/restore-after-a-change-of-url.md) | fixed |
| [A checkpoint of an abandoned log bars a restore to the archive's end](restore/checkpoint-of-an-abandoned-log-bars-the-end.md) | fixed |
| [A checkpoint that no restore needed stopped a standby after the seal](restore/unneeded-checkpoint-stops-a-standby.md) | fixed |
| [A chosen key took a dropped call's answer](restore/chosen-key-takes-a-dropped-calls-answer.md) | fixed |
| [A cluster moved silently to a copy of its archive](restore/all-nodes-on-a-copy-split-the-archive.md) | fixed |
| [A cluster that was called shut out went on acknowledging](restore/shut-out-cluster-goes-on-acknowledging.md) | fixed |
| [A command that runs again draws its old keys](restore/command-that-runs-again-draws-its-old-keys.md) | fixed |
| [A copy at the archive's own URL passed for the archive](restore/copy-passes-for-the-archive.md) | fixed |
| [A copy that replaced the archive under running nodes let calls leave](restore/copy-under-running-nodes-lets-calls-leave.md) | fixed |
| [A crash of all nodes left a gap in the archive](restore/crash-leaves-a-gap.md) | fixed |
| [A damaged checkpoint barred the standby that had every entry](restore/damaged-checkpoint-bars-the-standby.md) | fixed |
| [A damaged last segment stopped the calls of restarted nodes](restore/bad-segment-stops-live-calls.md) | fixed |
| [A decayed checkpoint was never replaced](restore/decayed-checkpoint-is-never-replaced.md) | fixed |
| [A delete that arrived late removed a confirmed segment](restore/late-delete-leaves-a-hole-in-the-archive.md) | fixed |
| [A deployment that the archive refused stopped all effects](restore/refused-deploy-stops-all-effects.md) | fixed |
| [A deployment waited for a hung archive, though the cluster was detached](restore/deploy-waits-for-a-hung-archive.md) | fixed |
| [A destination that was added in the lost time changed a retry's key](restore/added-destination-changes-a-retrys-key.md) | fixed |
| [A destination that was newer than the backup halted for good](restore/restore-before-a-destination-was-added.md) | fixed |
| [A detachment's name that was spent at level 7 is taken again](restore/detachment-name-of-level-7-is-taken-again.md) | fixed |
| [A distant bucket failed every deployment](restore/distant-bucket-fails-every-deploy.md) | fixed |
| [A drain that reached nobody counted as done](restore/drain-that-reached-nobody-counts-as-done.md) | fixed |
| [A drill called a sound archive damaged](restore/drill-calls-a-sound-archive-damaged.md) | fixed |
| [A drill of a log with no destination made real calls](restore/drill-of-an-early-log-made-calls.md) | fixed |
| [A drill's folders were imported, and could never be released](restore/imported-drill-is-never-released.md) | fixed |
| [A finding showed a cut answer as if it were whole](restore/finding-shows-a-cut-answer-as-whole.md) | fixed |
| [A fork went unnoticed once the log was trimmed](restore/fork-goes-unnoticed-while-the-archive-is-away.md) | fixed |
| [A forked group answers with old values unless its archive proves the loss](restore/forked-group-answers.md) | fixed |
| [A full archive was never pruned](restore/full-archive-is-never-pruned.md) | fixed |
| [A gap hid an operator's repeat from the findings](restore/gap-hides-a-repeat.md) | fixed |
| [A gateway's 200 passed for the bucket's](restore/gateways-200-passes-for-the-buckets.md) | fixed |
| [A group can fork again just after its fork was accepted](restore/accepted-fork-forks-again.md) | fixed |
| [A group that had been quiet repeated a message's call](restore/quiet-group-repeats-a-messages-call.md) | fixed |
| [A hand-over undid an operator's repeat after a restore](restore/repeat-after-a-restore-is-undone.md) | fixed |
| [A handler heard of a withdrawal after another history had made the call](restore/pending-withdrawal-outlives-a-repeat.md) | fixed |
| [A handler hears a withdrawal before the receivers have confirmed the archive](restore/refusal-is-heard-before-the-receivers-confirm.md) | fixed |
| [A handler that decided otherwise after a restore got another call's answer](restore/generated-key-stands-for-another-call.md) | fixed |
| [A history that the archive had lost whole was taken to have done nothing](restore/lost-history-is-not-asked-about.md) | fixed |
| [A jar that was deployed during an outage of the archive stayed unarchived](restore/jar-deployed-while-detached-is-not-archived.md) | fixed |
| [A killed node's unfinished upload stayed in a folder archive](restore/purged-value-stays-in-an-unfinished-upload.md) | fixed |
| [A lagging backup's checkpoint hid a damaged segment's loss](restore/lagging-checkpoint-ends-a-note.md) | fixed |
| [A late follower's advice shut the live cluster out](restore/late-followers-advice-shuts-the-cluster-out.md) | fixed |
| [A later backup, restored after an earlier one, sends a follow-on again](restore/later-backup-sends-a-follow-on-again.md) | fixed |
| [A lost node's last segments never expired](restore/purged-value-stays-in-a-lost-nodes-stream.md) | fixed |
| [A lost object that was not the newest went unnoticed](restore/lost-checkpoint-part-goes-unnoticed.md) | fixed |
| [A message's call acted twice after two restores](restore/restored-message-books-twice.md) | fixed |
| [A new effect took a lost one's outcome after every disk was put back](restore/new-effect-takes-a-lost-ones-outcome.md) | fixed |
| [A new history borrowed the damaged part that its restore had avoided](restore/new-history-borrows-a-damaged-part.md) | fixed |
| [A new queued call took a dropped call's outcome](restore/new-queued-call-takes-a-dropped-calls-outcome.md) | fixed |
| [A node on a copy of the archive split it](restore/node-on-a-copy-splits-the-archive.md) | fixed |
| [A payout in a backup's uncommitted entries got another's outcome](restore/restored-tail-takes-anothers-outcome.md) | fixed |
| [A purge made a dropped event count as taken](restore/purge-acknowledges-a-dropped-event.md) | fixed |
| [A receiver's former store halted its destination after an ordinary restore](restore/old-store-halts-an-ordinary-restore.md) | fixed |
| [A receiver's restore hides an action that it never reported](restore/restore-hides-an-unreported-action.md) | fixed |
| [A refused take-over did not say that the old cluster was refusing commands](restore/refused-take-over-hides-its-drain.md) | fixed |
| [A release forgot to ask for the address check](restore/release-forgets-the-address-check.md) | fixed |
| [A release without receivers booked twice when the receiver came back](restore/release-without-receivers-books-twice.md) | fixed |
| [A repeat takes the answer of a dropped call with its `once` name](restore/repeat-takes-a-dropped-names-answer.md) | fixed |
| [A restart between two rounds left the drain's proof standing](restore/restart-between-two-rounds-keeps-the-proof.md) | fixed |
| [A restart of all nodes during an upgrade is taken for a loss](restore/restart-during-an-upgrade-holds-messages.md) | fixed |
| [A restore across a change of members halted nodes, some at every start](restore/restore-across-an-added-node-halts-nodes.md) | fixed |
| [A restore applied one branch's entries to another's checkpoint](restore/restore-joins-two-branches.md) | fixed |
| [A restore could leave a list wrong, or run a saga's undo message again](restore/restores-upset-lists-and-undo-messages.md) | fixed |
| [A restore hid the call that had undone a booking](restore/restore-hides-an-undone-booking.md) | fixed |
| [A restore ignored what a follower had noted](restore/restore-ignores-a-followers-note.md) | fixed |
| [A restore knew an alarm by its words](restore/alarm-known-by-its-words.md) | fixed |
| [A restore lost acknowledged webhooks, and a restored group's first commands](restore/restore-loses-acknowledged-events.md) | fixed |
| [A restore of an older release's archive could not store its doubts](restore/restore-of-an-older-archive-lacks-its-doubts.md) | fixed |
| [A restore on new hosts kept the old hosts' certificates](restore/restore-keeps-the-old-hosts-certificates.md) | fixed |
| [A restore to an earlier time forgot what a destination had shown since](restore/cut-forgets-what-a-destination-showed.md) | fixed |
| [A restore to an earlier time never asked the receiver](restore/earlier-restore-never-asks-the-receiver.md) | fixed |
| [A restore to an earlier time trusted a hybrid clock that ran ahead](restore/cut-trusts-a-fast-hybrid-clock.md) | fixed |
| [A restore to before a purge lost the calls that the purge had withdrawn](restore/restore-before-a-purge-loses-calls.md) | fixed |
| [A restore trusted a key that other code had drawn, or that no provider kept](restore/key-trusted-on-another-basis.md) | fixed |
| [A restored call was repeated while the old cluster's call still ran](restore/restored-call-is-repeated-while-its-twin-runs.md) | fixed |
| [A restored cluster missed a receiver's loss, or called it while halted](restore/retired-number-is-judged-alone.md) | fixed |
| [A restored cluster sent new effects past an alarm](restore/restore-sends-past-an-alarm.md) | fixed |
| [A restored effect repeated an action of another history](restore/restored-effect-repeats-another-history.md) | fixed |
| [A retry's timer booked twice after a second restore](restore/retrys-timer-books-twice-after-a-second-restore.md) | fixed |
| [A returning primary reported a false lag of the archive](restore/returning-primary-reports-a-false-lag.md) | fixed |
| [A schedule's run took an earlier time's answer after a restore](restore/schedule-takes-an-earlier-times-answer.md) | fixed |
| [A second detachment under an old name was invisible](restore/reused-detachment-name-passes-for-complete.md) | fixed |
| [A second restore drew wrong conclusions from the first](restore/second-restore-misreads-the-first.md) | fixed |
| [A second restore ignored the `detached` line that the first had lacked](restore/second-restore-ignores-the-detached-line.md) | fixed |
| [A second restore runs the old jar with a renamed setting's default](restore/second-restore-runs-the-old-jar-with-a-default.md) | fixed |
| [A short-lived history made the archive's checks fail for good](restore/short-lived-history-spoils-the-archives-checks.md) | fixed |
| [A shut-out cluster fenced its successor out](restore/shut-out-cluster-lifts-its-view.md) | fixed |
| [A shut-out cluster's next primary fenced its successor out](restore/next-primary-shows-an-unarchived-lift.md) | fixed |
| [A slow bucket outlasted a take-over's drain](restore/slow-bucket-outlasts-the-drain.md) | fixed |
| [A standby of a lost history took over as complete](restore/standby-of-a-lost-history-counts-as-complete.md) | fixed |
| [A stored call acted twice after every disk was put back](restore/stored-call-acts-twice-after-disks-are-put-back.md) | fixed |
| [A stray segment hid the archive's end](restore/stray-segment-hides-the-end.md) | fixed |
| [A surviving minority hid a detachment](restore/surviving-node-hides-a-detachment.md) | fixed |
| [A take-over from a standby could borrow a damaged part](restore/standby-borrows-a-damaged-part.md) | fixed |
| [A take-over of a copy stopped the live cluster](restore/take-over-of-a-copy-stops-the-live-cluster.md) | fixed |
| [A take-over overlooked an added node](restore/take-over-overlooks-an-added-node.md) | fixed |
| [A take-over refuses a lost message only after the seal](restore/lost-message-is-refused-after-the-seal.md) | fixed |
| [A take-over sealed the old cluster, and then refused a damaged jar](restore/take-over-seals-and-then-refuses-a-damaged-jar.md) | fixed |
| [A take-over shut a sound cluster out, and then refused](restore/take-over-before-a-gap-seals-and-then-refuses.md) | fixed |
| [A take-over that failed used up the standby](restore/failed-take-over-uses-up-the-standby.md) | fixed |
| [A take-over that met a hole named no time that works](restore/bad-middle-segment-names-no-time.md) | fixed |
| [A take-over with only the node token lost acknowledged commands](restore/take-over-on-the-nodes-does-not-drain.md) | fixed |
| [A timer fired before the operator had resumed the timers](restore/timer-fires-before-the-resume.md) | fixed |
| [A timer's call acted twice after a restore](restore/restored-timer-acted-twice.md) | fixed |
| [A verification passed an archive that a restore refused](restore/verify-passes-a-branch-that-restore-refuses.md) | fixed |
| [A withdrawn call could not be repeated after a restore of too early a time](restore/withdrawn-later-cannot-be-repeated-after-a-wrong-time.md) | fixed |
| [A workflow captured twice after an incomplete restore](restore/workflow-captures-twice.md) | fixed |
| [A young, sound history counted as incomplete](restore/young-history-counts-as-incomplete.md) | fixed |
| [After a restore, a card that was charged showed as refused](restore/restored-tail-keeps-a-dropped-refusal.md) | fixed |
| [After an accepted fork, the abandoned log counted as complete](restore/accepted-fork-passes-for-complete.md) | fixed |
| [An abandoned restore fenced out the next one](restore/abandoned-restore-fences-out-the-next.md) | fixed |
| [An alarm outlasted the restore that it asked for](restore/alarm-outlasts-the-restore-that-it-asks-for.md) | fixed |
| [An archive that lost only its last second passes for complete](restore/archives-lost-last-second-passes-for-complete.md) | fixed |
| [An archive with a known hole showed as complete](restore/known-hole-shows-as-complete.md) | fixed |
| [An effect took another's outcome after the restore that an alarm asked for](restore/effect-takes-anothers-outcome-after-an-alarm.md) | fixed |
| [An old node forgets its shut-out when it restarts without the archive](restore/restarted-node-forgets-its-shut-out.md) | fixed |
| [An upgrade made a false fork refuse its clients](restore/upgrade-turns-a-false-fork-into-503.md) | fixed |
| [Another program's AWS profile stopped a node](restore/broken-aws-profile-stops-a-node.md) | fixed |
| [Backups on machines with new addresses never served](restore/restore-at-new-addresses.md) | fixed |
| [Backups that were started elsewhere disrupted the live cluster](restore/restore-drill-stops-the-live-cluster.md) | fixed |
| [Commands after a gap ran again after a restore to an earlier time](restore/ledger-ends-at-a-gap.md) | fixed |
| [Damaged ends of a stream and of its successor stopped calls](restore/two-damaged-ends-stop-calls.md) | fixed |
| [Disks from different moments repeat a message's run](restore/snapshots-of-different-moments.md) | fixed |
| [Eight sound restarts make a message unknown](restore/eight-restarts-hold-a-message.md) | fixed |
| [Findings list one action twice, if an operator resolved it in another history](restore/findings-list-a-resolved-call-twice.md) | fixed |
| [Findings listed one action twice if two effects shared its key](restore/findings-list-a-shared-key-twice.md) | fixed |
| [Groups fork although no disk was put back, after their archive had another name](restore/endpoint-put-back-forks.md) | fixed |
| [Held effects shut out the retries that their release waited for](restore/held-twins-shut-out-the-retries.md) | fixed |
| [New certificates silenced the old nodes](restore/new-certificates-silence-the-witnesses.md) | fixed |
| [Nodes answered each other's notes of a loss without end](restore/notes-of-a-loss-never-end.md) | fixed |
| [Nodes on a replica in another bucket split the archive](restore/nodes-on-a-replica-bucket-split-the-archive.md) | fixed |
| [On nearly full disks a restore never ended, and no node could be added](restore/full-disks-block-restore-and-add.md) | fixed |
| [One bad segment barred every restore](restore/one-bad-segment-bars-every-restore.md) | fixed |
| [One fast clock made a later restore drop commands from before its time](restore/restore-after-a-fast-clock-drops-earlier-commands.md) | fixed |
| [One fast clock pruned the archive's whole past](restore/one-fast-clock-empties-the-retention.md) | fixed |
| [One slow reply of an old node refused a take-over](restore/short-pause-refuses-a-take-over.md) | fixed |
| [Overlapping prunings reported a missing object](restore/overlapping-prunings-report-a-missing-object.md) | fixed |
| [Pruning hid an idle node's next segment](restore/pruning-hides-an-idle-nodes-next-segment.md) | fixed |
| [Restarted nodes took the archive's lost end for a gap](restore/restarted-nodes-hide-the-archives-lost-end.md) | fixed |
| [Restores hid lost messages and withdrawn calls](restore/restores-hid-lost-messages.md) | fixed |
| [Restores that ran at once failed on a bucket's 409](restore/restores-at-once-fail-on-a-409.md) | fixed |
| [Restoring again with `--incomplete` sent the calls of retried commands](restore/restoring-again-with-incomplete-repeats-retries.md) | fixed |
| [Status counted unknown effects that a restore had settled](restore/restore-keeps-counting-an-unknown-call.md) | fixed |
| [The check of a jar's size missed nodes, and struck imports](restore/large-jar-still-halts-a-node.md) | fixed |
| [The findings joined one branch's calls to another's answers](restore/findings-join-two-branches.md) | fixed |
| [The findings listed a charge that no service had got](restore/findings-list-a-charge-that-was-never-made.md) | fixed |
| [The findings missed a call that another history had repeated under the same ID](restore/findings-miss-a-repeat-under-the-same-id.md) | fixed |
| [The loss of a checkpoint's list of parts went unmended](restore/lost-checkpoint-object-goes-unnoticed.md) | fixed |
| [The manual did not say that an older archive's retries are held despite `stable-names`](restore/stable-names-ignored-for-an-old-archive.md) | fixed |
| [The retry of a command that a restore lost acts again](restore/lost-command-runs-again.md) | fixed |
| [The retry of a dropped command got 422](restore/dropped-command-gets-422.md) | fixed |
| [The simulator took a true alarm after a restore for a false one](restore/false-alarm-after-a-restore.md) | fixed |
| [The standby of an expired history was refused](restore/standby-of-an-expired-history-is-refused.md) | fixed |
| [Two fail-overs after a restore blocked its release](restore/fail-overs-block-a-release.md) | fixed |
| [Two restores of a restored cluster chose the same view](restore/two-restores-of-a-restored-cluster-share-a-view.md) | fixed |
| [`--history` dropped a later history](restore/history-option-drops-a-later-history.md) | fixed |
| [`backup verify` called an archive sound that could not be restored](restore/verify-skips-the-restores-plan.md) | fixed |
| [`backup verify` took a later checkpoint for a gap](restore/verify-takes-a-later-checkpoint-for-a-gap.md) | fixed |
| [A backup from 8faf95b sent its effects before it could doubt them](restore/level-2-backup-sends-before-its-jump.md) | obsolete |
| [A backup from the middle of a restore shared that restore's timeline](restore/copy-of-a-jump-shares-its-timeline.md) | obsolete |
| [A backup's uncommitted entries charged a card twice](restore/restored-tail-charges-twice.md) | obsolete |
| [A call gets another's answer if the archive has lost the claim on their key](restore/lost-claim-gives-another-calls-answer.md) | obsolete |
| [A copy that had left a group kept the older copies from being restored](restore/left-in-the-lost-history.md) | obsolete |
| [A node that was left out of a restore brought back the lost map](restore/left-out-node-brings-back-the-lost-map.md) | obsolete |
| [A node that was left out of a second restore undid it](restore/left-out-node-undoes-a-second-restore.md) | obsolete |
| [A payout that was never made succeeded with another's outcome](restore/recover-keep-takes-anothers-outcome.md) | obsolete |
| [A repeated `recover copies` made a confirmed order's charge unknown](restore/rerun-recover-makes-acked-effects-unknown.md) | obsolete |
| [A restore gave up the newest copy when its node paused](restore/restore-passes-over-a-paused-node.md) | obsolete |
| [A restore passed over the copy of a node that was added between the backups](restore/restore-ignores-the-newest-copy.md) | obsolete |
| [A restore shut out the node with the newest copy, if a later map had removed it](restore/restore-shuts-out-a-removed-nodes-copy.md) | obsolete |
| [A restore that e92b62ad began could end in an entry that it cannot read](restore/old-restore-ends-in-a-new-format.md) | obsolete |
| [A restore that jumped twice made every open effect unknown](restore/second-jump-doubts-every-effect.md) | obsolete |
| [A restore that reused a given-up node's address stopped halfway](restore/restore-reuses-a-given-up-address.md) | obsolete |
| [A restore that was refused for a wrong clock left that time in the cluster](restore/wrong-clock-spoils-later-restores.md) | obsolete |
| [A restore to an earlier time ran the old jar with a renamed setting's default](restore/earlier-restore-runs-the-old-jar-with-a-default.md) | obsolete |
| [A restore trusted an entry that most copies held, and that could still be dropped](restore/restore-trusts-a-fetched-entry.md) | obsolete |
| [A restored backup of the last release issued third parties' IDs again](restore/old-backup-issues-ids-again.md) | obsolete |
| [A second restore could land below the receivers' fence](restore/second-restore-below-the-fence.md) | obsolete |
| [A trial of a backup sent clients to the live cluster](restore/trial-writes-to-the-live-cluster.md) | obsolete |
| [After a restore from a machine with a fast clock, a left-out node emptied the cluster](restore/fast-clock-lets-a-left-out-node-empty-the-cluster.md) | obsolete |
| [An interrupted restore went on from an older copy](restore/interrupted-recover-drops-the-newest-copy.md) | obsolete |
| [An open client kept the later map after a restore](restore/client-keeps-the-lost-map.md) | obsolete |
| [Clocks that go back between two restores let a left-out node empty the cluster](restore/clocks-set-back-between-restores.md) | obsolete |
| [On nearly full disks, a restore from copies of different ages waits](restore/full-disks-stall-a-restore-of-mixed-ages.md) | obsolete |
| [One node with a fast clock decided a restore's time, and later emptied the cluster](restore/one-fast-node-decides-a-restores-time.md) | obsolete |
| [`recover copies` on a trial of a backup rewrote the live cluster's map](restore/trial-of-a-backup-takes-over-the-live-map.md) | obsolete |
| [`recover keep` cannot keep a log on a node that the map lacks](restore/keep-picks-a-node-outside-the-map.md) | obsolete |
| [`recover keep` deleted commands of the history that it kept](restore/recover-keep-deletes-the-kept-history.md) | obsolete |
| [`recover keep` passed over a node that was installing a snapshot](restore/keep-skips-a-node-that-installs.md) | obsolete |
| [`recover keep` pointed to a list of outcomes that was empty](restore/keep-points-to-an-empty-list.md) | obsolete |
| [`recover keep` refused the history of a node that had just been swapped out](restore/keep-refuses-a-leavers-history.md) | obsolete |
| [`recover keep` sent an effect that had been repeated before it](restore/keep-sends-a-repeated-effect.md) | obsolete |

## Storage

| Page | Status |
|---|---|
| [A disk that is really full needs an operator](storage/full-disk-needs-an-operator.md) | open |
| [A node halts if its files are deleted under it](storage/deleted-file-halts-its-node.md) | open |
| [Reads hang on full disks while a call is retried](storage/reads-hang-on-full-disks-while-a-call-is-retried.md) | open |
| [A backup with no room never caught up](storage/full-backup-keeps-a-dead-tail.md) | fixed |
| [A change of primary soon after an outage reordered expiry](storage/hand-over-after-an-outage-reorders-expiry.md) | fixed |
| [A copy that lacked its stamp passed for the original](storage/copy-without-its-stamp-serves-old-data.md) | fixed |
| [A damaged entry in the first format was refused with no cause](storage/damaged-old-entry-names-no-cause.md) | fixed |
| [A flood of reads of one large record stalled its primary](storage/large-reads-stall-the-primary.md) | fixed |
| [A folder that was away for a moment left its node blank](storage/absent-folder-leaves-a-node-blank.md) | fixed |
| [A group that always had a call in flight stopped erasing](storage/calls-in-flight-stop-erasure.md) | fixed |
| [A held key keeps every version that it writes](storage/held-key-keeps-its-overwrites.md) | fixed |
| [A learner with a full disk held up every other repair of its group](storage/full-learner-blocks-repairs.md) | fixed |
| [A long scan hid another read that hung](storage/long-scan-hides-a-hung-read.md) | fixed |
| [A long scan passed for a hung disk](storage/long-scan-passes-for-a-hung-disk.md) | fixed |
| [A long wait on a full disk kept later records for hours](storage/long-delay-prolongs-later-records.md) | fixed |
| [A nearly full disk holds calls back, and those hold expiry back](storage/nearly-full-disk-holds-calls-back.md) | fixed |
| [A nearly full disk used up the file descriptors](storage/full-disk-uses-up-file-descriptors.md) | fixed |
| [A node on a full disk halted over a file that nothing reads](storage/options-file-halts-a-full-node.md) | fixed |
| [A node that has just caught up on large effects is slow to take groups over](storage/take-over-waits-for-a-long-checkpoint.md) | fixed |
| [A node with no replicas kept its old files for good](storage/spare-node-keeps-its-old-files.md) | fixed |
| [A primary whose checkpoints were stuck refused commands and kept its groups](storage/stuck-checkpoints-keep-the-primary.md) | fixed |
| [A primary whose disk hung on reads alone kept its groups](storage/hung-reads-keep-the-primary.md) | fixed |
| [A purged key's call kept its body on the disks](storage/late-call-escapes-erasure.md) | fixed |
| [A record expired while its key had an open effect](storage/record-expires-under-an-open-effect.md) | fixed |
| [A record that was read within its lifetime outlasted a later one](storage/early-read-reorders-expiry.md) | fixed |
| [A record's old value stayed on disk for ever](storage/replaced-row-stays-on-disk.md) | fixed |
| [A replica that had moved away left its rows in shared files](storage/moved-replica-escapes-erasure.md) | fixed |
| [A second view lifted the read limit](storage/second-view-lifts-the-read-limit.md) | fixed |
| [A short disk and a small heap lose answers that cannot be asked for again](storage/a-short-disk-loses-answers.md) | fixed |
| [A snapshot carried a purged value without its erasure](storage/snapshot-drops-an-erasure.md) | fixed |
| [A snapshot left no room to compact](storage/snapshot-leaves-no-room-to-compact.md) | fixed |
| [A stuck effect keeps all the records of its key](storage/stuck-effect-keeps-a-busy-key.md) | fixed |
| [A timer's copies of records filled the disk](storage/timer-copies-records-past-the-reserve.md) | fixed |
| [An idle key's hold stops its group's expiry on a full disk](storage/idle-held-key-stops-expiry-on-a-full-disk.md) | fixed |
| [An order that the last release took in an outage may read as placed again](storage/old-order-in-a-wide-bucket.md) | fixed |
| [An unreadable small file stopped the node](storage/unreadable-small-file-stops-the-node.md) | fixed |
| [Another key's open call could carry a purged value past its erasure](storage/anothers-call-keeps-a-purged-block.md) | fixed |
| [Block files that were away for a moment left a cluster blank](storage/moved-block-files-leave-a-cluster-blank.md) | fixed |
| [Checkpoints fall behind on a starved host](storage/checkpoints-fall-behind-on-a-starved-host.md) | fixed |
| [Checkpoints logged uncommitted entries again without a break](storage/checkpoints-run-back-to-back.md) | fixed |
| [Commands that shared a queue on a slow disk held up other keys](storage/contended-reads-freeze-the-loop.md) | fixed |
| [Deleted small rows stayed on a full disk](storage/deleted-small-rows-stay-on-a-full-disk.md) | fixed |
| [Messages and timers did not drain on a full disk](storage/messages-do-not-drain-on-a-full-disk.md) | fixed |
| [Old dictionaries kept purged keys' data](storage/old-dictionary-keeps-purged-bodies.md) | fixed |
| [One command that deleted many large records halted each primary](storage/deleting-large-records-halts-nodes.md) | fixed |
| [Permanent records that compress well overran the disk](storage/compressible-outcomes-fill-the-disk.md) | fixed |
| [Plain queries of large records halted primaries](storage/reading-large-records-halts-nodes.md) | fixed |
| [Repacking a file of long names exhausted every heap](storage/repack-exhausts-every-heap.md) | fixed |
| [The background check read the page cache](storage/check-reads-the-page-cache.md) | fixed |
| [The request that found a damaged store was never answered](storage/request-that-finds-damage-hangs.md) | fixed |
| [`semel inspect` called a store damaged that was only unfinished](storage/inspect-calls-a-new-store-damaged.md) | fixed |
| [`semel inspect` failed on a read-only backup](storage/inspect-cannot-read-a-read-only-backup.md) | fixed |
| [`semel key show` listed a purged key's records](storage/key-show-lists-purged-records.md) | fixed |
| [A key that was idle every few seconds kept half its expired records](storage/often-idle-key-keeps-its-records.md) | obsolete |
| [A key that was never idle held up its group's expiry for longer and longer](storage/busy-key-stops-its-groups-expiry.md) | obsolete |
| [An outage halted nodes that extended large records](storage/extending-large-records-halts-nodes.md) | obsolete |
| [Twenty thousand busy keys stopped their group's expiry](storage/many-busy-keys-stop-expiry.md) | obsolete |

## Testing

| Page | Status |
|---|---|
| [CI ran for ninety minutes, and named no job](testing/ci-hung-for-ninety-minutes.md) | open |
| [Some chaos scenarios miss their own time limits at full size](testing/scenarios-miss-their-time-limits.md) | open |
| [A cold node's first command failed tests on a slow host](testing/cold-command-fails-the-harness.md) | fixed |
| [A lent call left after its cancellation](testing/lent-call-is-dated-too-late.md) | fixed |
| [A parallel build left empty jars in Maven's repository](testing/maven-leaves-an-empty-jar.md) | fixed |
| [A repeat that was only asked for excused a cancelled call](testing/a-refused-repeat-excuses-a-cancelled-call.md) | fixed |
| [A settled Larkfield order of the last release read as placed again](testing/old-order-outlives-its-progress.md) | fixed |
| [After an upgrade, the plain Larkfield refused to cancel an order in flight](testing/larkfield-upgrade-refuses-a-cancel.md) | fixed |
| [An order read "refused" though a dropped history had made its call](testing/refusal-across-three-histories.md) | fixed |
| [Larkfield could cancel an order without a refund](testing/progress-expires-before-its-order.md) | fixed |
| [Random seeds allowed a node to halt at a failed read](testing/seeds-allowed-a-halt-at-a-read.md) | fixed |
| [Six of the record checker's rules were stricter than the manual](testing/checker-is-stricter-than-the-manual.md) | fixed |
| [Tests of real nodes failed now and then on a busy machine](testing/harness-tests-fail-on-a-busy-machine.md) | fixed |
| [The checker wants a restore to list an action that follows a gap in its archive](testing/unlisted-action-after-a-gap.md) | fixed |
| [The fixed seeds met an unknown message only by luck](testing/unknown-message-reached-by-luck.md) | fixed |
| [The record checker dated a withdrawal by its handler, and took a decline for an action](testing/checker-dates-a-withdrawal-by-its-handler.md) | fixed |
| [The record checker forbade the repeat of a call that was withdrawn later](testing/checker-forbids-a-withdrawn-calls-repeat.md) | fixed |
| [The simulated operator did not stop old nodes that kept leaving gaps](testing/operator-does-not-stop-the-old-nodes.md) | fixed |
| [The simulated users' reads shut out their own retries](testing/simulated-reads-shut-out-retries.md) | fixed |
| [The simulator asked a key of 3 s to survive a clock that was 2 s fast](testing/check-asks-too-much-of-a-fast-clock.md) | fixed |
| [The simulator believed the restore that it was checking](testing/simulator-believes-the-restore.md) | fixed |
| [The simulator blamed a write that only split pages](testing/checker-blames-a-split-of-pages.md) | fixed |
| [The simulator demanded a deadline's decision while most clocks were wrong](testing/progress-was-demanded-of-wrong-clocks.md) | fixed |
| [The simulator forbade a freed key to serve another call](testing/check-forbids-a-freed-key.md) | fixed |
| [The simulator's workload misused a final command's key](testing/workload-misuses-a-final-key.md) | fixed |
| [Two checks forbade a new primary's doubt of the archive](testing/checks-forbid-a-new-primarys-doubt.md) | fixed |
| [Two checks forbade what the manual allows](testing/checks-forbid-what-the-manual-allows.md) | fixed |
| [Two checks of the simulator accused correct runs](testing/checks-of-expiry-and-detachment.md) | fixed |
| [Two checks took Semel's word for an excuse](testing/checks-take-semels-word.md) | fixed |
| [Two of the simulator's checks asked at the wrong moment](testing/checks-ask-at-the-wrong-moment.md) | fixed |
| [`check-receiver` failed a correct receiver](testing/checker-fails-a-released-effect.md) | fixed |

## Values

| Page | Status |
|---|---|
| [A copy through a Map loses its record's renames](values/copy-through-a-map-loses-its-renames.md) | accepted |
| [A Buffer was sent as an object](values/typescript-sends-a-buffer-as-an-object.md) | fixed |
| [A bare map lost an entry whose key was written like another](values/top-level-map-keys-are-unchecked.md) | fixed |
| [A bean with only getters ran with null](values/getter-only-bean-runs-with-null.md) | fixed |
| [A class could not change two kinds of its own records](values/own-records-refused.md) | fixed |
| [A class that knows neither name dropped a rename's note](values/rename-note-is-lost-by-a-carrier.md) | fixed |
| [A class that reorders its other fields can undo an older jar's value](values/sorted-carrier-undoes-an-older-jars-value.md) | fixed |
| [A client's `metadata.order` set the field `order`](values/clients-metadata-sets-a-declared-field.md) | fixed |
| [A command could not read an object of its own input class](values/own-input-class-strands-timer-and-message.md) | fixed |
| [A confirmed record could never be read](values/confirmed-record-cannot-be-read.md) | fixed |
| [A constructor for euros no longer read 25.50](values/euros-as-a-number-are-refused.md) | fixed |
| [A constructor's default can undo a renamed field](values/constructors-default-undoes-a-renamed-field.md) | fixed |
| [A copy through a narrower class drops fields](values/copy-through-a-narrower-class.md) | fixed |
| [A deep input stranded a timer and a message](values/deep-input-strands-timer-and-message.md) | fixed |
| [A deep record was stored, and could not be read](values/deep-record-is-stored-and-cannot-be-read.md) | fixed |
| [A default subtype froze its record](values/default-subtype-freezes-its-record.md) | fixed |
| [A field that a creator renames ran as null](values/creators-missing-field-runs-as-null.md) | fixed |
| [A field's annotation hid its setter's](values/fields-annotation-hides-the-setters.md) | fixed |
| [A field's own ignored accessor passed for a helper](values/ignored-own-getter-fails-the-put.md) | fixed |
| [A float was rounded twice](values/float-is-rounded-twice.md) | fixed |
| [A format dropped a stored time's zone](values/format-drops-a-zone.md) | fixed |
| [A format hid a changed number](values/format-hides-a-changed-number.md) | fixed |
| [A forwarded input bypassed its accessors](values/forwarded-input-bypasses-its-accessors.md) | fixed |
| [A helper method changed what a record stored](values/helper-method-changes-a-record.md) | fixed |
| [A jar's JsonNode was stored without its content](values/json-tree-loses-its-content.md) | fixed |
| [A kept field shadowed its alias](values/kept-field-shadows-its-alias.md) | fixed |
| [A list of sealed values lost their types](values/list-of-sealed-values-loses-types.md) | fixed |
| [A long fraction was joined to a total as text](values/long-fraction-is-joined-to-a-total.md) | fixed |
| [A message turned false into true](values/message-turns-false-into-true.md) | fixed |
| [A message's 1 or "true" ran as a boolean](values/messages-number-runs-as-a-boolean.md) | fixed |
| [A message's sorted set lost its comparator](values/message-loses-its-comparator.md) | fixed |
| [A missing amount read as zero](values/missing-amount-reads-as-zero.md) | fixed |
| [A narrower array or key rewrote a code](values/narrower-array-or-key-rewrites-a-code.md) | fixed |
| [A narrower type dropped a part of a stored value](values/narrower-type-drops-data.md) | fixed |
| [A node ignored Jackson's databind annotations](values/naming-annotation-ignored.md) | fixed |
| [A null element of a bean's list was taken](values/beans-null-element-is-taken.md) | fixed |
| [A null read back as zero](values/null-reads-back-as-empty.md) | fixed |
| [A number passed for a boolean, a letter or a calendar](values/number-passes-for-another-type.md) | fixed |
| [A number picked an enum's constant by position](values/number-picks-an-enum-by-position.md) | fixed |
| [A numeric time's unit was guessed from its size](values/numeric-time-guesses-its-unit.md) | fixed |
| [A pattern changed a time's region](values/pattern-drops-a-times-region.md) | fixed |
| [A pattern moved a stored date](values/pattern-moves-a-stored-date.md) | fixed |
| [A payout read back as a charge](values/payout-reads-back-as-a-charge.md) | fixed |
| [A plain field hid a lost comparator](values/comparator-is-lost-in-a-plain-field.md) | fixed |
| [A removed field freezes a list's elements](values/removed-field-freezes-a-list.md) | fixed |
| [A removed field slowed a large put](values/removed-field-slows-a-large-put.md) | fixed |
| [A renamed field that an older jar had cleared came back](values/cleared-field-comes-back.md) | fixed |
| [A reply's amount could be read by the wrong constructor](values/own-input-arrives-a-hundredfold.md) | fixed |
| [A rollback and a rename undid a zero](values/rollback-and-rename-undo-a-zero.md) | fixed |
| [A sealed reply stranded its outcome](values/sealed-reply-strands-its-outcome.md) | fixed |
| [A second constructor changed a stored amount](values/second-constructor-changes-a-stored-amount.md) | fixed |
| [A sorted record read back in another order](values/sorted-record-reads-back-in-another-order.md) | fixed |
| [A string for an array got 500](values/string-for-an-array-gets-500.md) | fixed |
| [A time lost its date](values/input-time-loses-its-date.md) | fixed |
| [A time that was also read as text kept its zone ID there](values/zone-leaks-into-text-beside-its-time.md) | fixed |
| [A timer lost its time zone](values/timer-loses-its-time-zone.md) | fixed |
| [A wide class hung its first put](values/wide-class-hangs-its-first-put.md) | fixed |
| [An amount that was written as text was refused as input](values/amount-as-text-is-refused.md) | fixed |
| [An array's elements lost their fields](values/array-elements-lose-their-fields.md) | fixed |
| [An enum's creator overwrote a newer constant](values/enum-fallback-overwrites-a-newer-constant.md) | fixed |
| [An event could give NaN as an amount](values/event-takes-nan.md) | fixed |
| [An event with a nested null was refused](values/event-with-a-nested-null-is-refused.md) | fixed |
| [An event without an amount was taken](values/event-without-an-amount-is-taken.md) | fixed |
| [An ignored component dropped a stored field](values/ignored-component-drops-a-stored-field.md) | fixed |
| [An input could repeat a field in another case](values/input-repeats-a-field-in-another-case.md) | fixed |
| [An input needed a field for its map of other fields](values/any-setter-input-needs-an-extra-field.md) | fixed |
| [An input passed over `@Nullable`](values/input-passes-over-nullable.md) | fixed |
| [An object that replaces another takes its unknown fields](values/swapped-object-takes-anothers-fields.md) | fixed |
| [An object with hidden fields was stored as {}](values/hidden-fields-stored-as-nothing.md) | fixed |
| [An older class's getter overwrote a newer field](values/getter-overwrites-a-newer-field.md) | fixed |
| [An older jar dropped an element of a set](values/set-merges-newer-elements.md) | fixed |
| [An older jar overwrote an enum's new constant with the default](values/older-jar-overwrites-an-enum.md) | fixed |
| [An older jar stored a fallback over a newer jar's value](values/older-jar-stores-a-fallback.md) | fixed |
| [An older jar's move to another record drops the newer fields](values/moves-drop-newer-fields.md) | fixed |
| [Effects gained a type ID unannounced](values/effects-gain-a-type-id.md) | fixed |
| [Field names of refused commands filled the heap](values/long-field-names-fill-the-heap.md) | fixed |
| [In a rare JVM, every handler that used a record failed](values/overload-chosen-by-chance.md) | fixed |
| [Inputs lost fields in silence](values/inputs-lose-fields-in-silence.md) | fixed |
| [Notes of carried fields filled the heap](values/carried-reads-fill-the-heap.md) | fixed |
| [One class's rename changed an object of another](values/rename-hits-another-class.md) | fixed |
| [One emoji stopped the manual's feed into PostgreSQL](values/one-emoji-stops-the-postgresql-feed.md) | fixed |
| [Some of Jackson's annotations were passed over](values/shared-annotations-are-passed-over.md) | fixed |
| [The TypeScript worker stored rounded numbers](values/typescript-put-takes-rounded-numbers.md) | fixed |
| [The first rules for carried values went too far](values/one-set-of-rules-went-too-far.md) | fixed |
| [The test kit read a missing amount as zero](values/sandbox-reads-a-missing-amount-as-zero.md) | fixed |
| [Times changed under @JsonFormat](values/time-changes-under-a-format.md) | fixed |
| [TypeScript refused every number from 1e21 up](values/typescript-refuses-a-large-double.md) | fixed |
| [`@JsonRootName` was ignored](values/root-name-ignored.md) | fixed |
| [A `java.sql.Time` under a format with no pattern failed its `put`](values/sql-time-under-a-shape-fails-the-put.md) | obsolete |
| [A bean refused inputs that the manual allows](values/bean-refuses-inputs-that-the-manual-allows.md) | obsolete |
| [A bean's idle field made an old name required](values/beans-idle-field-makes-an-old-name-required.md) | obsolete |
| [A collection's own fields were lost](values/collection-subclass-loses-its-fields.md) | obsolete |
| [A copy counted the fields that it left out](values/copies-count-hidden-fields.md) | obsolete |
| [A copy that was read back showed the fields that it left out](values/copy-read-back-shows-hidden-fields.md) | obsolete |
| [A field that JSON never fills was required](values/beans-unread-field-fails-another-class.md) | obsolete |
| [A field that was declared after `others` lost its update](values/field-after-others-loses-its-update.md) | obsolete |
| [A getter of the time failed every `put`](values/getter-of-the-time-fails-every-put.md) | obsolete |
| [A getter's text stripped a time's zone](values/derived-text-strips-a-times-zone.md) | obsolete |
| [A helper method hid a lost field](values/helper-getter-hides-a-lost-field.md) | obsolete |
| [A helper method made a put quadratic](values/helper-getter-makes-a-put-quadratic.md) | obsolete |
| [A kept field went astray](values/kept-field-goes-astray.md) | obsolete |
| [A large map could not shrink](values/shrinking-a-map-hangs-its-put.md) | obsolete |
| [A lazy migration ran at every command](values/migration-runs-again-and-again.md) | obsolete |
| [A map that began with defaults undid an older jar's value](values/seeded-carrier-undoes-a-value.md) | obsolete |
| [A message that lacked a field of its command's bean ran with null](values/message-leaves-a-beans-field-null.md) | obsolete |
| [A migration from a record's bytes repeated](values/migration-from-bytes-repeats.md) | obsolete |
| [A migration through an alias or a setter repeated](values/migration-through-an-alias-repeats.md) | obsolete |
| [A moved element still lost its field](values/moved-element-still-loses-its-field.md) | obsolete |
| [A narrow read copied the whole record](values/narrow-read-copies-the-whole-record.md) | obsolete |
| [A node took a command's input for an edit](values/node-takes-input-for-an-edit.md) | obsolete |
| [A null-safe getter failed every put](values/null-safe-getter-fails-every-put.md) | obsolete |
| [A public field lost its getter](values/public-field-loses-its-getter.md) | obsolete |
| [A put looked up a URL's host](values/put-looks-up-a-host.md) | obsolete |
| [A read after a write revived unwanted fields](values/read-after-a-write-revives-fields.md) | obsolete |
| [A read as a map dropped the kept fields](values/map-read-drops-kept-fields.md) | obsolete |
| [A record that was read as two types moved without its fields](values/read-as-two-types-drops-moved-fields.md) | obsolete |
| [A removed field moved into a summary](values/removed-field-moves-into-a-summary.md) | obsolete |
| [A rename that was not recorded could undo a zero](values/rename-without-the-map-undoes-a-zero.md) | obsolete |
| [A reply's time that was read as text ended in its zone ID](values/tidy-message-is-stuck-and-zone-leaks.md) | obsolete |
| [A second read dropped the kept fields](values/second-read-drops-kept-fields.md) | obsolete |
| [A set in its natural order failed its timer](values/natural-order-fails-its-timer.md) | obsolete |
| [A setter's format overrode the field's](values/setters-format-overrides-the-fields.md) | obsolete |
| [A shared object lost a field](values/shared-object-loses-a-field.md) | obsolete |
| [A subclass arrived as its superclass](values/input-of-a-subtype-is-not-checked.md) | obsolete |
| [A value of the JDK's was not read back](values/jdk-value-is-not-read-back.md) | obsolete |
| [A view beside another read could not be copied](values/view-beside-another-read-cannot-be-copied.md) | obsolete |
| [A worker's message left a bean's field null](values/workers-message-leaves-a-beans-field-null.md) | obsolete |
| [A zone ID stayed in a text that its class parsed or checked](values/zone-id-leaks-into-checked-text.md) | obsolete |
| [An early put copied fields that the run read later](values/early-put-copies-fields-read-later.md) | obsolete |
| [An equals method hid a lost field](values/equals-by-id-hides-a-lost-field.md) | obsolete |
| [An ignored helper dropped its field](values/ignored-helper-drops-its-field.md) | obsolete |
| [An older jar dropped a newer jar's null](values/older-jar-drops-a-null.md) | obsolete |
| [An older jar dropped the fields that it did not know](values/older-jar-drops-fields.md) | obsolete |
| [An older jar dropped unknown fields beside @JsonUnwrapped](values/unwrapped-class-drops-fields.md) | obsolete |
| [An upgrade stranded a record with two names for a field](values/upgrade-strands-a-record-with-two-names.md) | obsolete |
| [Annotations excused changes that they did not ask for](values/read-back-misjudges-accessors.md) | obsolete |
| [Copies fetched unknown fields that they never needed](values/copies-fetch-unknown-fields.md) | obsolete |
| [Equal JSON hid a changed record](values/equal-json-hid-a-changed-record.md) | obsolete |
| [Keeping an unknown field changed the known ones](values/keeping-a-field-changes-others.md) | obsolete |
| [Narrow reads filled the heap](values/narrow-reads-fill-the-heap.md) | obsolete |
| [Shared objects hung a put](values/shared-objects-hang-the-put.md) | obsolete |
| [The read-back missed some annotations](values/read-back-misses-annotations.md) | obsolete |
| [Two ignored helpers dropped their fields again](values/ignored-overload-drops-its-field-again.md) | obsolete |
| [Two kinds were still stored alike](values/kinds-are-still-stored-alike.md) | obsolete |
