# Example Prometheus alerts for one cluster, scraped as the job "semel". See docs/monitoring.md.
groups:
  - name: semel
    rules:
      # With no node to scrape, the other rules have no series and stay silent.
      - alert: SemelClusterDown
        expr: absent(up{job="semel"} == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No node can be scraped."

      - alert: SemelGroupsWithoutPrimary
        expr: max(semel_cluster_groups) - sum(semel_groups_led) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} groups have no primary, so their keys are refused. Run semel status."

      - alert: SemelCommitLost
        expr: sum(semel_replicas{state="diverged"}) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} replicas have stopped because a commit was lost. Run semel status."

      - alert: SemelHandlerBarredOnEveryKey
        expr: max(semel_handlers_barred_on_every_key) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} handlers are barred on every key of this node, so all their requests there fail. Run semel handlers list."

      - alert: SemelTimersLate
        expr: max(semel_timers_late_seconds) > 60
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Timers are {{ $value }} s late. Run semel status."

      - alert: SemelEffectsWaitForArchive
        expr: sum(semel_archive_groups{state=~"held|elsewhere|forked"}) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The effects of {{ $value }} groups wait for the archive. Run semel status."

      - alert: SemelArchiveBehind
        expr: max(semel_archive_lag_seconds) > 5 or max(semel_archive_failing) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The archive fails or falls behind, so a restore would lose commands. Run semel status."

      - alert: SemelArchiveIncomplete
        expr: sum(semel_archive_groups{state=~"attaching|detached"}) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The effects of {{ $value }} groups do not wait for the archive, so a restore could repeat them. Run semel status."

      - alert: SemelStandbyBehind
        expr: max(semel_standby_lag_seconds) > 120
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A node of the standby has stopped or falls behind, so a take-over would be slow. Run semel backup status."

      - alert: SemelHeapTooSmall
        expr: semel_key_maps_percent > 90 or semel_groups_without_key_maps > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The data is outgrowing the heap of {{ $labels.instance }}. Run semel status, which names the heap that it needs."

      - alert: SemelEffectsUnknown
        expr: sum by (destination) (semel_destination_effects_unknown) > 0
        labels: { severity: page }
        annotations:
          summary: "Nobody knows whether {{ $labels.destination }} took {{ $value }} effects. Run semel effects list --stuck."

      - alert: SemelDestinationHalted
        expr: sum by (destination) (semel_destination_halted_groups) > 0
        labels: { severity: page }
        annotations:
          summary: "An alarm has halted {{ $labels.destination }}. Run semel status."

      - alert: SemelDestinationHeld
        expr: sum by (destination) (semel_destination_held_groups) > 0
        labels: { severity: page }
        annotations:
          summary: "Calls to {{ $labels.destination }} are held until an operator releases them. Run semel status."

      - alert: SemelBreakerOpen
        expr: max by (destination) (semel_destination_breaker_open) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "New effects for {{ $labels.destination }} wait, because a gateway seems to answer in its place. Run semel status."

      - alert: SemelEffectOpenTooLong
        expr: max by (destination) (semel_destination_oldest_open_effect_seconds) > 300
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "An effect for {{ $labels.destination }} has been open for {{ $value | humanizeDuration }}."

      - alert: SemelShortOfRoom
        expr: semel_short_of_room == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses commands for want of memory or disk."

      - alert: SemelEffectsRefused
        expr: sum by (destination) (semel_destination_effects_refused) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.destination }} refused {{ $value }} effects that have no outcome handler. Run semel effects list --stuck."

      - alert: SemelDestinationUndeclared
        expr: sum by (destination) (semel_destination_effects_undeclared) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} effects wait for {{ $labels.destination }}, which was renamed, removed or given another kind."

      - alert: SemelReceiverOutdated
        expr: max by (destination) (semel_destination_outdated_receiver) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The receiver of {{ $labels.destination }} lacks leases or acts on uncounted reservations, so its effects wait. Upgrade it, and run semel check-receiver."

      - alert: SemelGroupsShortOfMembers
        expr: sum(semel_groups_short_of_members) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} groups have a member that is down or behind."

      - alert: SemelDataFolderCopied
        expr: semel_replicas{state="copy"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs on a copied data folder, and has no vote in {{ $value }} groups. Run semel status."

      - alert: SemelSlowDisk
        expr: avg_over_time(semel_disk_slow[5m]) > 0.2
        labels: { severity: ticket }
        annotations:
          summary: "The log's syncs are slow on {{ $labels.instance }}."

      - alert: SemelHandlerBarred
        expr: max(semel_handlers_barred) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} handlers are barred on some keys. Run semel handlers list."

      - alert: SemelTimersStuck
        expr: sum(semel_timers_stuck) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The commands of {{ $value }} timers keep failing. Run semel timers list --stuck."

      - alert: SemelWebhookEventsUnfit
        expr: sum by (webhook) (increase(semel_webhook_events_total{result="unfit"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Events of {{ $labels.webhook }} cannot run, and are lost once their provider gives up. The nodes' logs say why."

      - alert: SemelTimersPaused
        expr: sum(semel_timers_paused_groups) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "No timer fires in {{ $value }} groups. Run semel timers resume."

      - alert: SemelClockWrong
        expr: semel_clock_error_seconds >= 5 or semel_clock_disputed_groups > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers'. Timers are right only while most clocks are."

      - alert: SemelOutcomesPending
        expr: sum(semel_pending_outcomes) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The handlers of {{ $value }} outcomes keep failing or lag. Run semel effects list --stuck."

      - alert: SemelMessagesLate
        expr: max(semel_oldest_message_seconds) > 300
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A command's messages have been open for {{ $value }} s. Run semel messages list."

      - alert: SemelMessagesNeedOperator
        expr: sum by (state) (semel_messages{state!="waiting"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} messages are {{ $labels.state }}. Run semel messages list."

      - alert: SemelRequestsFailing
        expr: >-
          sum(rate(semel_request_errors_total{status=~"429|500|503"}[5m]))
          / sum(rate(semel_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail."

      - alert: SemelCertificateExpires
        expr: semel_tls_warnings > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A TLS file of {{ $labels.instance }} expires soon, or its new contents were not taken. semel status names it."

      - alert: SemelNodesDead
        expr: max(semel_dead_nodes) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} nodes stayed silent, and others were given their replicas. Run semel status."

      - alert: SemelNodeDown
        expr: up{job="semel"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
