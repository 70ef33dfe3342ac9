# Prometheus alert rules for one member's nodes, which must be scraped as the job "peerlog".
groups:
  - name: peerlog
    rules:
      - alert: PeerlogNodeDown
        expr: up{job="peerlog"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer, so its peers take no writes.
          description: Start it. Its log says why it stopped.
      - alert: PeerlogCopyInConflict
        expr: peerlog_copies{state="conflict"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A copy is in conflict, and answers nothing.
          description: Keep both folders, and run peerlog status.
      - alert: PeerlogCopyStopped
        expr: peerlog_copies{state="stopped"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A copy has stopped, probably for its disk.
          description: Run peerlog status for the reason.
      - alert: PeerlogCopyOutOfStep
        expr: peerlog_copy_paired == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: A copy is out of step. A peer with two copies takes no writes meanwhile.
          description: Bring the other copy back. Run peerlog status for the reason.
      - alert: PeerlogWritesLost
        expr: peerlog_copies_lacking_writes > 0
        labels: {severity: critical}
        annotations:
          summary: A peer lacks acknowledged writes, and waits for the right disk or for its owner.
          description: Run peerlog status for the versions, and what to do.
      - alert: PeerlogReplicaBehind
        expr: peerlog_replica_lag_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: One of three copies has fallen behind. Writes stop if another fails.
          description: Bring it back. Run peerlog status for the reason.
      - alert: PeerlogDiskNearlyFull
        expr: peerlog_disk_free_bytes < peerlog_disk_size_bytes / 10 and peerlog_disk_free_bytes < 10 * 2^30 or peerlog_disk_free_bytes < peerlog_disk_needed_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of the data is nearly full.
          description: Free some space, or enlarge the disk.
      - alert: PeerlogCertificateExpiring
        expr: peerlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of the node expires within 30 days.
          description: Run peerlog member request, and send the request to the administrator.
      - alert: PeerlogConsoleCertificateExpiring
        expr: peerlog_console_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of the console expires within 14 days.
          description: Renew the file that console.certificate names.
      - alert: PeerlogNodeMustUpgrade
        expr: peerlog_links_incompatible > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some nodes share no wire version with this one.
          description: Run peerlog status, which says who must upgrade.
      - alert: PeerlogAnswersIncomplete
        expr: sum by (instance) (rate(peerlog_http_answers_seconds_count{status="incomplete"}[5m])) > sum by (instance) (rate(peerlog_http_answers_seconds_count[5m])) / 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over a tenth of the answers are incomplete.
          description: Their verdicts name the members that are missing.
      - alert: PeerlogOverloaded
        expr: sum by (instance) (rate(peerlog_http_refusals_total{status="429"}[5m])) > sum by (instance) (rate(peerlog_http_answers_seconds_count[5m])) / 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Many queries are refused as busy.
          description: Find the client that floods the node, or give it more cores.
      - alert: PeerlogInternalError
        expr: increase(peerlog_http_refusals_total{status="500"}[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A request met a fault in Peerlog itself.
          description: Report it, with the lines from the log.
      - alert: PeerlogCopyRebuilt
        expr: increase(peerlog_replication_rebuilds_total[1d]) > 0 or (peerlog_replication_rebuilds_total > 0 and process_uptime_seconds < 86400)
        labels: {severity: warning}
        annotations:
          summary: A copy was found damaged, and was rebuilt from its partner.
          description: Check the disk, which may be failing.
      - alert: PeerlogDisclosuresLost
        expr: increase(peerlog_disclosures_lost_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The disclosure log cannot be written.
          description: Check the disk, and the log of the node.
      - alert: PeerlogFeedStopped
        expr: sum(increase(peerlog_replication_writes_seconds_count{outcome="acknowledged"}[4d])) == 0 and on () count(peerlog_build_info offset 4d)
        labels: {severity: warning}
        annotations:
          summary: None of your nodes has taken a write for four days.
          description: Check the job that runs peerlog sync.
