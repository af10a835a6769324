# Each alert is quiet at one time and fires at another: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'lantern_halted_operators', values: '0x9 3x9'}
      - {series: 'lantern_spare_operators', values: '2x9 -1x9'}
    alert_rule_test:
      - {alertname: LanternHalted, eval_time: 5m}
      - {alertname: LanternNoQuorum, eval_time: 15m}
      - alertname: LanternHalted
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Operators that have halted: 3.", runbook: An operator has halted}
  - interval: 1m
    input_series:
      - {series: 'up{job="lantern",instance="a"}', values: '1x9 0x9'}
    alert_rule_test:
      - {alertname: LanternDown, eval_time: 10m}
      - alertname: LanternDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: lantern, instance: a, severity: page}
            exp_annotations: {summary: "a does not answer.", runbook: It will not start}
  - interval: 1m
    input_series:
      - {series: 'lantern_log_next_close_timestamp_seconds{job="lantern"}', values: '600x30'}
    alert_rule_test:
      - {alertname: LanternBatchLate, eval_time: 15m}
      - alertname: LanternBatchLate
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: lantern, severity: page}
            exp_annotations: {summary: "A batch closed 6m 0s ago and is not published here.", runbook: Lost quorum}
  - interval: 1m
    input_series:
      - {series: 'lantern_batch_full', values: '0x9 1x9'}
    alert_rule_test:
      - {alertname: LanternBatchFull, eval_time: 10m}
      - alertname: LanternBatchFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The open batch is full, and new certificates wait for its close.", runbook: Validation is behind}
  - interval: 1m
    input_series:
      - {series: 'lantern_spare_operators', values: '1x9 0x9'}
    alert_rule_test:
      - {alertname: LanternNoSpareOperator, eval_time: 9m}
      - alertname: LanternNoSpareOperator
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Operators to spare: 0.", runbook: Lost quorum}
  - interval: 1m
    input_series:
      - {series: 'lantern_peer_verdicts_total{peer="3"}', values: '0+10x200'}
      - {series: 'lantern_peer_disagreements_total{peer="3"}', values: '0+5x200'}
      - {series: 'lantern_peer_verdicts_total{peer="4"}', values: '0+1000x200'}
      - {series: 'lantern_peer_disagreements_total{peer="4"}', values: '0+10x200'}
    alert_rule_test:
      - {alertname: LanternOperatorDisagrees, eval_time: 5m}
      - alertname: LanternOperatorDisagrees
        eval_time: 190m
        exp_alerts:
          - exp_labels: {peer: "3", severity: ticket}
            exp_annotations: {summary: "Operator 3 said no to 50% of the requests that a quorum endorsed.", runbook: An operator disagrees}
  - interval: 1m
    input_series:
      - {series: 'lantern_backlog', values: '250000x5 0x4 60000x20'}
    alert_rule_test:
      - {alertname: LanternValidationBacklog, eval_time: 12m}
      - alertname: LanternValidationBacklog
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "60000 requests await this operator's verdict.", runbook: Validation is behind}
  - interval: 1m
    input_series:
      - {series: 'lantern_line_length', values: '16000x5 0x4 5000x20'}
    alert_rule_test:
      - {alertname: LanternLongLine, eval_time: 12m}
      - alertname: LanternLongLine
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "5000 requests and orders wait for a turn at this front door.", runbook: Validation is behind}
  - interval: 1m
    input_series:
      - {series: 'lantern_unhealthy{instance="a",fault="failing"}', values: '0x9 1x9'}
      - {series: 'lantern_unhealthy{instance="a",fault="recovering"}', values: '0x9 1x2 0x9'}
    alert_rule_test:
      - {alertname: LanternUnhealthy, eval_time: 13m}
      - alertname: LanternUnhealthy
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, fault: failing, severity: page}
            exp_annotations: {summary: "a is failing: faults in /v1/health says why.", runbook: It is not healthy}
  - interval: 1m
    input_series:
      - {series: lantern_validation_suffix_list_age_seconds, values: '7775700+60x10'}
    alert_rule_test:
      - {alertname: LanternSuffixListStale, eval_time: 4m}
      - alertname: LanternSuffixListStale
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The Public Suffix List is over 90 days old.", runbook: Stale suffix list}
  - interval: 1m
    input_series:
      - {series: 'lantern_peer_clock_offset_seconds{peer="2"}', values: '-30x30'}
      - {series: 'lantern_peer_clock_offset_seconds{peer="3"}', values: '0x9 -30x20'}
      - {series: 'lantern_peer_clock_offset_seconds{peer="4"}', values: '0x9 -30x20'}
      - {series: 'lantern_peer_up{peer="2"}', values: '1x30'}
      - {series: 'lantern_peer_up{peer="3"}', values: '1x30'}
      - {series: 'lantern_peer_up{peer="4"}', values: '1x30'}
    alert_rule_test:
      - {alertname: LanternClockSkew, eval_time: 9m}
      - alertname: LanternClockSkew
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "This operator's clock is 30s from its peers'.", runbook: Wrong clock}
  - interval: 1m
    input_series:
      - {series: 'lantern_peer_clock_offset_seconds{peer="2"}', values: '-30x60'}
      - {series: 'lantern_peer_up{peer="2"}', values: '0x19 1x40'}
    alert_rule_test:
      - {alertname: LanternPeerClockSkew, eval_time: 19m}
      - alertname: LanternPeerClockSkew
        eval_time: 40m
        exp_alerts:
          - exp_labels: {peer: "2", severity: ticket}
            exp_annotations: {summary: "Operator 2's clock is 30s from ours.", runbook: Wrong clock}
  - interval: 1m
    input_series:
      - {series: 'lantern_disk_free_bytes{instance="a"}', values: '5000x59 5000-10x120'}
      - {series: 'lantern_disk_size_bytes{instance="a"}', values: '10000x180'}
    alert_rule_test:
      - {alertname: LanternDiskFilling, eval_time: 59m}
      - alertname: LanternDiskFilling
        eval_time: 170m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "The disk of a is nearly full, or will be in three days.", runbook: Full disk}
  - interval: 1m
    input_series:
      - {series: 'lantern_log_next_close_timestamp_seconds{job="lantern-mirror",instance="m"}', values: '600x30'}
    alert_rule_test:
      - {alertname: LanternMirrorStale, eval_time: 25m}
      - alertname: LanternMirrorStale
        eval_time: 26m
        exp_alerts:
          - exp_labels: {job: lantern-mirror, instance: m, severity: ticket}
            exp_annotations: {summary: "m lacks a batch that closed 16m 0s ago.", runbook: Stale mirror}
  - interval: 1m
    input_series:
      - {series: 'lantern_log_gaps{instance="a"}', values: '3x130'}
    alert_rule_test:
      - {alertname: LanternLogIncomplete, eval_time: 1h}
      - alertname: LanternLogIncomplete
        eval_time: 125m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "a cannot fetch 3 batches.", runbook: Stale mirror}
  - interval: 1m
    input_series:
      - {series: 'lantern_outcome_lists_missing{instance="a"}', values: '2x130'}
    alert_rule_test:
      - {alertname: LanternOutcomesIncomplete, eval_time: 1h}
      - alertname: LanternOutcomesIncomplete
        eval_time: 125m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "a cannot fetch 2 outcome lists.", runbook: Lost disk}
  - interval: 1m
    input_series:
      - {series: 'lantern_evidence{instance="a"}', values: '0x9 1x9'}
    alert_rule_test:
      - {alertname: LanternEvidenceOfLying, eval_time: 9m}
      - alertname: LanternEvidenceOfLying
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations: {summary: "a holds signed statements that contradict each other.", runbook: An operator caught lying}
  - interval: 1m
    input_series:
      - {series: 'lantern_submissions_total{result="acknowledged"}', values: '0+100x60'}
      - {series: 'lantern_submissions_total{result="refused"}', values: '0x19 0+100x40'}
    alert_rule_test:
      - {alertname: LanternRefusing, eval_time: 25m}
      - alertname: LanternRefusing
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "50% of requests are turned away here.", runbook: Validation is behind}
  - interval: 1m
    input_series:
      - {series: 'lantern_panics_total{instance="a",listener="public"}', values: '0x9 1x9'}
    alert_rule_test:
      - {alertname: LanternPanic, eval_time: 9m}
      - alertname: LanternPanic
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, listener: public, severity: ticket}
            exp_annotations: {summary: "A call to the public listener of a has panicked.", runbook: A handler panicked}
  - interval: 1m
    input_series:
      - {series: 'lantern_worker_state{instance="a",worker="restarted",state="ok"}', values: '1x9 0x1 1x9'}
      - {series: 'lantern_worker_state{instance="a",worker="restarted",state="failing"}', values: '0x20'}
      - {series: 'lantern_worker_state{instance="a",worker="gone",state="ok"}', values: '1x9 0x10'}
    alert_rule_test:
      - {alertname: LanternWorkerOut, eval_time: 11m}
      - alertname: LanternWorkerOut
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, worker: gone, severity: ticket}
            exp_annotations: {summary: "Worker gone of a is missing or failing.", runbook: A worker is out}
  - interval: 1m
    input_series:
      - {series: lantern_oldest_seal_seconds, values: '0 2 45'}
      - {series: 'lantern_spare_operators{instance="a"}', values: '0 -1 0 -1x2'}
      - {series: 'lantern_forgetful{instance="a"}', values: '1x200'}
    alert_rule_test:
      - {alertname: LanternStalled, eval_time: 1m}
      - alertname: LanternStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Requests have waited 45s for a signed slice here.", runbook: Issuance has stalled}
      - {alertname: LanternNoQuorum, eval_time: 2m}
      - alertname: LanternNoQuorum
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations: {summary: "a is in touch with less than a quorum, and issues nothing.", runbook: Lost quorum}
      - {alertname: LanternStillForgetful, eval_time: 130m}
      - alertname: LanternStillForgetful
        eval_time: 190m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "a still lacks part of the log, of its entries' requests, or of the ACME accounts.", runbook: Lost disk}
  - interval: 1m
    input_series:
      - {series: 'lantern_tls_expiry_timestamp_seconds{instance="a",listener="public"}', values: '173400x40'}
    alert_rule_test:
      - {alertname: LanternCertificateExpiring, eval_time: 20m}
      - alertname: LanternCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: a, listener: public, severity: ticket}
            exp_annotations: {summary: "The HTTPS certificate of a (public) has under two days left.", runbook: The HTTPS certificate expires}
  - interval: 1m
    input_series:
      - {series: 'lantern_acme_responses_total{resource="new-order",result="ok"}', values: '0+100x60'}
      - {series: 'lantern_acme_responses_total{resource="new-order",result="serverInternal"}', values: '0x19 0+100x40'}
      - {series: 'lantern_acme_responses_total{resource="new-account",result="ok"}', values: '0+100x60'}
      - {series: 'lantern_acme_responses_total{resource="new-account",result="rateLimited"}', values: '0+100x60'}
    alert_rule_test:
      - {alertname: LanternRefusing, eval_time: 25m}
      - alertname: LanternRefusing
        eval_time: 50m
        exp_alerts:
          - exp_labels: {resource: new-order, severity: ticket}
            exp_annotations: {summary: "50% of requests are turned away here.", runbook: Validation is behind}
  - interval: 1m
    input_series:
      - {series: 'lantern_config_refused{instance="a"}', values: '0x4 1x1 0x4 1x20'}
    alert_rule_test:
      - {alertname: LanternConfigRefused, eval_time: 12m}
      - alertname: LanternConfigRefused
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "The configuration file of a has an error. Its earlier settings are in force, and a restart may fail.", runbook: It will not start}
