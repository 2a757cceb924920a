# Prometheus alert rules for a scrape job named "rpstore".
groups:
  - name: rpstore
    rules:
      - alert: RpstoreRangeUnavailable
        expr: sum(rpstore_replicas_without_quorum) > 0 or max(rpstore_groups_without_quorum) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            A group has no quorum. `rpstore status` names its ranges and the nodes it waits for, and
            after a reboot says whether `rpstore node confirm-disks` would restore it.
      # The other rules need a node that answers.
      - alert: RpstoreClusterDown
        expr: max(up{job="rpstore"}) == 0 or absent(up{job="rpstore"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers its scrapes, or the job has no targets. Start the nodes, or check the network of Prometheus.
      # A node with an empty data directory knows no group that it could report.
      - alert: RpstoreClusterEmpty
        expr: max(rpstore_replicas) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node that answers has a replica. Mount the data volumes and restart the nodes. Run `rpstore init` only for a new cluster.
      - alert: RpstoreLeaseExpired
        expr: max by (instance) (rpstore_membership_lease_expired) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches too few hosts, and refuses reads and writes. Start or reconnect the others."
      - alert: RpstoreNodeDown
        expr: up{job="rpstore"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Its replicas are rebuilt on other nodes."
      - alert: RpstoreNodeNotJoined
        expr: min by (instance) (rpstore_joined) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but belongs to no cluster. Check its data volume and `join`."
      - alert: RpstoreDiskFillsSoon
        expr: >-
          predict_linear(rpstore_disk_available_bytes[1h], 6 * 3600) < rpstore_disk_reserve_bytes
          or rpstore_disk_available_bytes < rpstore_disk_reserve_bytes
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is too full for writes, or will be within 6 hours. Add nodes or set retention."
      - alert: RpstoreCertificateExpiresSoon
        expr: (rpstore_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} or its authority expires within 30 days. The node then serves nothing."
      - alert: RpstoreCorruption
        expr: time() - rpstore_last_corruption_timestamp_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data and repairs it from peers. Check its disk."
      - alert: RpstoreSlowScans
        expr: >
          histogram_quantile(0.99,
            sum by (le, size_class)
              (rate(rpstore_scan_duration_seconds_bucket{size_class!="50001+"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of scans of {{ $labels.size_class }} records exceeds 50 ms."
      - alert: RpstoreSlowDisk
        expr: histogram_quantile(0.99, rate(rpstore_wal_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of WAL syncs on {{ $labels.instance }} exceeds 100 ms."
      - alert: RpstoreWritesRefused
        expr: >
          sum(rate(rpstore_mutations_refused_total[5m])) > 0.05 * sum(rate(rpstore_mutations_total[5m]))
          or sum(rate(rpstore_write_requests_shed_total[5m]))
            > 0.05 * sum(rate(rpstore_write_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 5% of write attempts are refused.
