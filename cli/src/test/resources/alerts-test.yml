# For `promtool test rules`: all is well for five minutes, and then everything goes wrong.
rule_files: [../../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'semel_cluster_groups{instance="a"}', values: "4x20" }
      - { series: 'semel_groups_led{instance="a"}', values: "2x20" }
      - { series: 'semel_groups_led{instance="b"}', values: "2x5 stale" }
      - { series: 'up{job="semel",instance="a"}', values: "1x20" }
      - { series: 'up{job="semel",instance="b"}', values: "1x5 0x15" }
      - { series: 'semel_groups_short_of_members{instance="a"}', values: "0x5 2x15" }
      - { series: 'semel_destination_effects_unknown{destination="sms"}', values: "0x5 1x15" }
      - { series: 'semel_destination_halted_groups{destination="sms"}', values: "0x5 1x15" }
      - { series: 'semel_destination_oldest_open_effect_seconds{destination="sms"}', values: "0+60x20" }
      - { series: 'semel_destination_breaker_open{destination="sms"}', values: "0x5 1x15" }
      - { series: 'semel_destination_effects_refused{destination="sms"}', values: "0x5 1x15" }
      - { series: 'semel_destination_effects_undeclared{destination="sms"}', values: "0x5 1x15" }
      - { series: 'semel_destination_outdated_receiver{destination="sms"}', values: "0x5 1x15" }
      - { series: 'semel_replicas{instance="a",state="diverged"}', values: "0x5 1x15" }
      - { series: 'semel_replicas{instance="a",state="copy"}', values: "0x5 1x15" }
      - { series: 'semel_archive_groups{state="held"}', values: "0x5 1x15" }
      - { series: 'semel_archive_groups{state="detached"}', values: "0x5 1x15" }
      - { series: 'semel_archive_failing{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_standby_lag_seconds{instance="a"}', values: "3x5 200+60x15" }
      - { series: 'semel_key_maps_percent{instance="a"}', values: "80x5 95x15" }
      - { series: 'semel_short_of_room{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_disk_slow{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_handlers_barred{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_handlers_barred_on_every_key{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_tls_warnings{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_timers_late_seconds{instance="a"}', values: "0x5 99x15" }
      - { series: 'semel_timers_stuck{instance="a"}', values: "0x5 99x15" }
      - { series: 'semel_timers_paused_groups{instance="a"}', values: "0x5 99x15" }
      - { series: 'semel_clock_error_seconds{instance="a"}', values: "0x5 99x15" }
      - { series: 'semel_pending_outcomes{instance="a"}', values: "0x5 1x15" }
      - { series: 'semel_oldest_message_seconds{instance="a"}', values: "0x5 400x15" }
      - { series: 'semel_messages{instance="a",state="waiting"}', values: "9x20" }
      - { series: 'semel_messages{instance="a",state="stuck"}', values: "0x5 1x15" }
      - { series: 'semel_request_duration_seconds_count{kind="command"}', values: "0+1000x20" }
      - { series: 'semel_request_errors_total{status="503"}', values: "0x5 100+100x15" }
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 5m
        exp_samples: []
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 30 }]
  # Every node stops at once, which leaves no series of Semel's own.
  - interval: 1m
    input_series:
      - { series: 'up{job="semel",instance="a"}', values: "1x5 0x5" }
    promql_expr_test:
      - expr: count(ALERTS{severity="page",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{ labels: "{}", value: 1 }]
