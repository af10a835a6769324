package admin

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

// Operator returns the metrics of an operator's part in issuance.
func Operator(p *policy.Policy, health func() api.Health) prometheus.Collector {
	return collector(func(m metrics) {
		h := health()
		m.flag("recovering", "1 until the operator has heard from enough peers to take part.", h.Recovering)
		m.gauge("round", "The round of agreement on the next window.", float64(h.Round))
		m.gauge("backlog", "Requests that await this operator's verdict.", float64(h.Backlog))
		m.gauge("evidence", "Proofs held that an operator contradicted itself.", float64(h.Evidence))
		m.gauge("lab_allowances", "Settings in force that are meant only for tests.", float64(len(h.Allowances)))
		m.gauge("spare_operators", "Operators taking part, as seen from here, less the quorum.", float64(h.Active().Len()-p.Quorum))
		for _, peer := range h.Peers {
			m := m.with("peer", strconv.Itoa(peer.Operator))
			m.flag("peer_up", "1 if the peer has been heard from lately.", peer.Up)
			m.flag("peer_recovering", "1 if the peer says that it is recovering.", peer.Recovering)
			m.gauge("peer_clock_offset_seconds", "The peer's clock less ours, when it was last heard.", peer.ClockOffset.Seconds())
			m.gauge("peer_windows", "How many windows the peer says that it has.", float64(peer.Published))
			m.counter("peer_verdicts", "The peer's verdicts on settled requests.", peer.Verdicts)
			m.counter("peer_disagreements", "The peer's verdicts that went against the outcome.", peer.Disagreements)
		}
	})
}

// Validator returns the metrics of an operator's own checks.
func Validator(stats func() validate.Stats) prometheus.Collector {
	return collector(func(m metrics) {
		s := stats()
		m.flag("validation_failing", "1 while this operator's own resolver or network is failing.", s.Failing)
		m.gauge("validation_pending", "Requests and ACME challenges with no last verdict yet.", float64(s.Pending))
		m.gauge("validation_lookups", "Names that are waiting for the resolver.", float64(s.Lookups))
		m.gauge("validation_connections", "Names that are waiting for a site.", float64(s.Connections))
		m.gauge("validation_observation_bytes", "Disk used by observations.", float64(s.ObservationBytes))
		m.gauge("validation_suffix_list_age_seconds", "Time since the Public Suffix List in force was published.", time.Since(s.SuffixList).Seconds())
		for result, count := range map[string]uint64{"yes": s.Yes, "no": s.No, "dropped": s.Dropped} {
			m.with("result", result).counter("validation_results", "Checks that have ended.", count)
		}
		m.counter("validation_attempts", "Attempts at a name.", s.Attempts)
		m.counter("validation_retries", "Attempts after the first.", s.Retries)
		m.counter("validation_throttled", "Attempts at which a site asked for a pause.", s.Throttled)
		m.counter("validation_observations_lost", "Observations that could not be stored.", s.ObservationsLost)
	})
}
