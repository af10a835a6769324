# Prometheus alert rules for an hourly period. Scrape an operator's admin
# address as the job "lantern", and a mirror's as "lantern-mirror". Workers need
# no scraping: their core reports on them. Each runbook annotation
# is a heading in docs/operators/runbooks.md.
groups:
  - name: lantern
    rules:
      - alert: LanternDown
        expr: up{job=~"lantern|lantern-mirror"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: It will not start

      # A slice takes about a second. None is made while nothing is asked for, so its age says nothing.
      - alert: LanternStalled
        expr: lantern_oldest_seal_seconds > 30
        labels: {severity: page}
        annotations:
          summary: "Requests have waited {{ $value | humanizeDuration }} for a signed slice here."
          runbook: Issuance has stalled

      - alert: LanternHalted
        expr: lantern_halted_operators > 0
        labels: {severity: ticket}
        annotations:
          summary: "Operators that have halted: {{ $value }}."
          runbook: An operator has halted

      # Nothing is endorsed without a quorum, so nothing waits for a slice.
      - alert: LanternNoQuorum
        expr: lantern_spare_operators < 0 unless lantern_spare_operators + lantern_halted_operators >= 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is in touch with less than a quorum, and issues nothing."
          runbook: Lost quorum

      # Half the ten minutes that are promised, by Prometheus's clock and not the operator's.
      - alert: LanternBatchLate
        expr: time() - lantern_log_next_close_timestamp_seconds{job="lantern"} > 300
        labels: {severity: page}
        annotations:
          summary: "A batch closed {{ $value | humanizeDuration }} ago and is not published here."
          runbook: Lost quorum

      # ACME clients that get 503 for a new account or order never submit a request.
      - alert: LanternRefusing
        expr: >
          sum without (result) (rate(lantern_submissions_total{result="refused"}[10m]))
          / sum without (result) (rate(lantern_submissions_total[10m])) > 0.1
          or sum without (result) (rate(lantern_acme_responses_total{resource=~"new-account|new-order",result="serverInternal"}[10m]))
          / sum without (result) (rate(lantern_acme_responses_total[10m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are turned away here."
          runbook: Validation is behind

      - alert: LanternBatchFull
        expr: lantern_batch_full > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The open batch is full, and new certificates wait for its close."
          runbook: Validation is behind

      - alert: LanternNoSpareOperator
        expr: lantern_spare_operators <= 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Operators to spare: {{ $value }}."
          runbook: Lost quorum

      - alert: LanternOperatorDisagrees
        expr: >
          increase(lantern_peer_disagreements_total[3h]) / increase(lantern_peer_verdicts_total[3h]) > 0.05
          and increase(lantern_peer_verdicts_total[3h]) >= 100
        labels: {severity: ticket}
        annotations:
          summary: "Operator {{ $labels.peer }} said no to {{ $value | humanizePercentage }} of the requests that a quorum endorsed."
          runbook: An operator disagrees

      - alert: LanternValidationBacklog
        expr: lantern_backlog > 50000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} requests await this operator's verdict."
          runbook: Validation is behind

      # A door gives turns only as the validators have room, so owners wait here, and not in the backlog.
      - alert: LanternLongLine
        expr: lantern_line_length > 1000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} requests and orders wait for a turn at this front door."
          runbook: Validation is behind

      - alert: LanternUnhealthy
        expr: lantern_unhealthy == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.fault }}: faults in /v1/health says why."
          runbook: It is not healthy

      # With none left in a role that the core needs, LanternUnhealthy pages too.
      - alert: LanternWorkerOut
        expr: max without (state) (lantern_worker_state{state="ok"}) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Worker {{ $labels.worker }} of {{ $labels.instance }} is missing or failing."
          runbook: A worker is out

      # Once it has expired, an operator's LanternUnhealthy pages too.
      - alert: LanternCertificateExpiring
        expr: lantern_tls_expiry_timestamp_seconds - time() < 2 * 86400
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} ({{ $labels.listener }}) has under two days left."
          runbook: The HTTPS certificate expires

      - alert: LanternConfigRefused
        expr: lantern_config_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The configuration file of {{ $labels.instance }} has an error. Its earlier settings are in force, and a restart may fail."
          runbook: It will not start

      - alert: LanternSuffixListStale
        expr: lantern_validation_suffix_list_age_seconds > 90 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The Public Suffix List is over 90 days old."
          runbook: Stale suffix list

      # Most peers disagree with us, so the fault is ours.
      - alert: LanternClockSkew
        expr: abs(quantile without (peer) (0.5, lantern_peer_clock_offset_seconds and lantern_peer_up == 1)) > 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "This operator's clock is {{ $value | humanizeDuration }} from its peers'."
          runbook: Wrong clock

      - alert: LanternPeerClockSkew
        expr: abs(lantern_peer_clock_offset_seconds) > 2 and lantern_peer_up == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Operator {{ $labels.peer }}'s clock is {{ $value | humanizeDuration }} from ours."
          runbook: Wrong clock

      - alert: LanternDiskFilling
        expr: >
          lantern_disk_free_bytes < 0.1 * lantern_disk_size_bytes
          or predict_linear(lantern_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be in three days."
          runbook: Full disk

      - alert: LanternMirrorStale
        expr: time() - lantern_log_next_close_timestamp_seconds{job="lantern-mirror"} > 900
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks a batch that closed {{ $value | humanizeDuration }} ago."
          runbook: Stale mirror

      - alert: LanternLogIncomplete
        expr: lantern_log_gaps > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch {{ $value }} batches."
          runbook: Stale mirror

      - alert: LanternOutcomesIncomplete
        expr: lantern_outcome_lists_missing > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch {{ $value }} outcome lists."
          runbook: Lost disk

      # It signs two slices within two closes, even if nothing is asked for.
      - alert: LanternStillForgetful
        expr: lantern_forgetful == 1
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} still lacks part of the log, of its entries' requests, or of the ACME accounts."
          runbook: Lost disk

      - alert: LanternWitnessNotCosigning
        expr: lantern_witnesses_failing > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "An outside witness does not cosign the checkpoints of {{ $labels.instance }}."
          runbook: A witness does not cosign

      - alert: LanternPanic
        expr: increase(lantern_panics_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A call to the {{ $labels.listener }} listener of {{ $labels.instance }} has panicked."
          runbook: A handler panicked

      - alert: LanternEvidenceOfLying
        expr: lantern_evidence > 0 or lantern_log_forks > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds signed statements that contradict each other."
          runbook: An operator caught lying
