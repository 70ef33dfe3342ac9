# For `promtool test rules`. Each alert is silent before its fault, and fires after it.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="peerlog"}', values: 1x10 0x20}
    promql_expr_test:
      - {expr: &PeerlogNodeDown 'count(ALERTS{alertname="PeerlogNodeDown", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogNodeDown, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_copies{state="conflict"}', values: 0x10 1x20}
    promql_expr_test:
      - {expr: &PeerlogCopyInConflict 'count(ALERTS{alertname="PeerlogCopyInConflict", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogCopyInConflict, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_copies{state="stopped"}', values: 0x10 1x20}
    promql_expr_test:
      - {expr: &PeerlogCopyStopped 'count(ALERTS{alertname="PeerlogCopyStopped", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogCopyStopped, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_copy_paired{peer="acme"}', values: 1x10 0x20}
    promql_expr_test:
      - {expr: &PeerlogCopyOutOfStep 'count(ALERTS{alertname="PeerlogCopyOutOfStep", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogCopyOutOfStep, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_disk_free_bytes', values: 5000x10 900x20}
      - {series: 'peerlog_disk_size_bytes', values: 10000x31}
    promql_expr_test:
      - {expr: &PeerlogDiskNearlyFull 'count(ALERTS{alertname="PeerlogDiskNearlyFull", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogDiskNearlyFull, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_certificate_expiry_timestamp_seconds', values: 2593000x31}
    promql_expr_test:
      - {expr: &PeerlogCertificateExpiring 'count(ALERTS{alertname="PeerlogCertificateExpiring", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogCertificateExpiring, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_console_certificate_expiry_timestamp_seconds', values: 1210600x31}
    promql_expr_test:
      - {expr: &PeerlogConsoleCertificateExpiring 'count(ALERTS{alertname="PeerlogConsoleCertificateExpiring", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogConsoleCertificateExpiring, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_links_incompatible', values: 0x10 2x20}
    promql_expr_test:
      - {expr: &PeerlogNodeMustUpgrade 'count(ALERTS{alertname="PeerlogNodeMustUpgrade", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogNodeMustUpgrade, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_http_answers_seconds_count{status="incomplete"}', values: 0+1x10 10+30x20}
      - {series: 'peerlog_http_answers_seconds_count{status="complete"}', values: 0+100x31}
    promql_expr_test:
      - {expr: &PeerlogAnswersIncomplete 'count(ALERTS{alertname="PeerlogAnswersIncomplete", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogAnswersIncomplete, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_http_refusals_total{status="429"}', values: 0+1x10 10+30x20}
      - {series: 'peerlog_http_answers_seconds_count{status="complete"}', values: 0+100x31}
    promql_expr_test:
      - {expr: &PeerlogOverloaded 'count(ALERTS{alertname="PeerlogOverloaded", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogOverloaded, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_http_refusals_total{status="500"}', values: 0x10 1x20}
    promql_expr_test:
      - {expr: &PeerlogInternalError 'count(ALERTS{alertname="PeerlogInternalError", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogInternalError, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_replication_rebuilds_total', values: _x11 1x20}
      - {series: 'process_uptime_seconds', values: _x11 0+60x20}
    promql_expr_test:
      - {expr: &PeerlogCopyRebuilt 'count(ALERTS{alertname="PeerlogCopyRebuilt", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogCopyRebuilt, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_disclosures_lost_total', values: 0x10 1x20}
    promql_expr_test:
      - {expr: &PeerlogDisclosuresLost 'count(ALERTS{alertname="PeerlogDisclosuresLost", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogDisclosuresLost, eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_replication_writes_seconds_count{outcome="acknowledged"}', values: 0+1x10 10x7000}
      - {series: 'peerlog_build_info', values: 1x7000}
    promql_expr_test:
      - {expr: &PeerlogFeedStopped 'count(ALERTS{alertname="PeerlogFeedStopped", alertstate="firing"})', eval_time: 3d}
      - {expr: *PeerlogFeedStopped, eval_time: 4d1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'peerlog_replica_lag_seconds{peer="acme"}', values: 0x10 0+60x20}
      - {series: peerlog_copies_lacking_writes, values: 0x10 1x20}
    promql_expr_test:
      - {expr: &PeerlogWritesLost 'count(ALERTS{alertname="PeerlogWritesLost", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogWritesLost, eval_time: 30m, exp_samples: [{value: 1}]}
      - {expr: &PeerlogReplicaBehind 'count(ALERTS{alertname="PeerlogReplicaBehind", alertstate="firing"})', eval_time: 10m}
      - {expr: *PeerlogReplicaBehind, eval_time: 30m, exp_samples: [{value: 1}]}
