# Every server reports the same rounds, so the rules on rounds aggregate over the servers.
groups:
  - name: layerfair-servers
    rules:
      # A server that cannot reach a majority cannot check the credential, so its scrape fails too.
      - alert: LayerfairNoMajority
        expr: 2 * sum(up{job="layerfair"}) <= count(up{job="layerfair"})
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No majority of servers answers, so rounds are delayed."}
      - alert: LayerfairServerDown
        expr: up{job="layerfair"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or cut off from the majority."}
      - alert: LayerfairServerDegraded
        expr: avg_over_time(layerfair_server_problem[10m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }}: {{ $labels.code }}; see `layerfair status`."}
      - alert: LayerfairServerRefused
        expr: max by (peer) (layerfair_peer_refused) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The configuration or version of {{ $labels.peer }} differs."}
      - alert: LayerfairWorkersRestarting
        expr: increase(layerfair_worker_restarts_total[1h]) > 2
        labels: {severity: warning}
        annotations: {summary: "Workers of {{ $labels.instance }} keep exiting or hanging."}
      - alert: LayerfairRepairIncomplete
        expr: layerfair_missing_shards > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} still lacks {{ $value }} shards."}
      - alert: LayerfairDiskFilling
        expr: min_over_time(layerfair_free_disk_bytes[1h]) < 2 * layerfair_reserved_disk_bytes
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is close to refusing uploads."}
      - alert: LayerfairUploadsRefused
        expr: increase(layerfair_requests_total{code="insufficient_storage"}[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses uploads for lack of disk space."}
      - alert: LayerfairInternalErrors
        expr: increase(layerfair_requests_total{code="internal_error"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "See the log of {{ $labels.instance }}."}
      - alert: LayerfairSlowAcknowledgements
        expr: histogram_quantile(0.99, rate(layerfair_acknowledgement_seconds_bucket[30m])) > 10
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} takes over 10 s to acknowledge updates."}
      - alert: LayerfairCertificateExpiring
        expr: layerfair_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "Run `layerfair cluster renew-certificates`."}

  - name: layerfair-rounds
    rules:
      - alert: LayerfairRoundsStalled
        expr: >-
          time() - max(layerfair_published_timestamp_seconds) > 3 * max(layerfair_round_seconds)
          and max(layerfair_paused) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No version for three round lengths; `layerfair status` says why."}
      - alert: LayerfairStorageFull
        expr: min(layerfair_accepting_updates) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No update can be stored: the disks or etcd's database are full."}
      - alert: LayerfairRoundFailing
        expr: max(layerfair_round_failed_attempts) > 30
        labels: {severity: critical}
        annotations: {summary: "The closed round keeps failing; `layerfair status` has the error."}
      - alert: LayerfairRollbackPending
        expr: max(layerfair_rollback_pending) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A rollback is not published yet; `layerfair status` says why."}
      - alert: LayerfairWorstMembersFalling
        expr: >-
          max(avg_over_time(layerfair_headline_worst_decile[1h]))
          < max(avg_over_time(layerfair_headline_worst_decile[1h] offset 1d)) - 0.05
          and count(count by (metric) (last_over_time(layerfair_headline_metric[25h]))) == 1
        labels: {severity: warning}
        annotations: {summary: "The worst 10% lost five points in a day; see `layerfair report`."}
      - alert: LayerfairReleasesStalled
        expr: max(layerfair_releases_stalled) == 1
        labels: {severity: warning}
        annotations: {summary: "No recent candidate was decided, so the release is getting old."}
      - alert: LayerfairLowCoverage
        expr: max(layerfair_coverage_ratio) < 0.2
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "Under 20% of members evaluate, so reports miss the absent ones."}
      - alert: LayerfairEvaluationsFailing
        expr: max(avg_over_time(layerfair_failed_evaluations[2h])) > 0.5
        labels: {severity: warning}
        annotations: {summary: "Some members get a NaN loss; `layerfair report` lists them first."}
      - alert: LayerfairLayersBlocked
        expr: max(layerfair_blocked_layers) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Some layers no longer train: every step conflicts with a member."}
      - alert: LayerfairStandInMissing
        expr: max(layerfair_members_without_stand_in{reason=~"no_program|no_pytorch|worker_.*"}) > 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "The model may forget absent members; `layerfair status` says why."}
      - alert: LayerfairWeightsRestored
        expr: max(layerfair_round_restored) == 1
        labels: {severity: info}
        annotations: {summary: "A round restored earlier weights; `layerfair report` says why."}
