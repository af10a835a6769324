package operator

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

// issuanceGauges returns the metrics of an operator's part in issuance.
func issuanceGauges(p *policy.Policy, health func() api.Health) prometheus.Collector {
	return admin.Collector(func(m admin.Metrics) {
		h := health()
		m.Flag("recovering", "1 until the operator has heard from enough peers to take part.", h.Recovering)
		for _, kind := range []api.FaultKind{api.Failing, api.Recovering, api.Isolated, api.Stalled, api.Behind, api.Impaired} {
			has := slices.ContainsFunc(h.Faults, func(f api.Fault) bool { return f.Kind == kind })
			m.With("fault", string(kind)).Flag("unhealthy", "1 while health lists a fault of this kind.", has)
		}
		m.Gauge("problems", "What health lists as broken, such as damaged files.", float64(len(h.Problems)))
		m.Gauge("round", "The round of agreement on the next slice.", float64(h.Round))
		m.Gauge("slice", "The number of the newest slice that a quorum has signed.", float64(h.Slice))
		m.Gauge("oldest_seal_seconds", "For how long endorsed requests have waited for a signed slice.", h.OldestSeal.Seconds())
		m.Flag("forgetful", "1 while the operator would count among the faulty if its disk was lost or restored.", h.Forgetful)
		m.Flag("batch_full", "1 while the open batch is at its capacity.", h.BatchFull)
		m.Gauge("backlog", "Requests that await this operator's verdict.", float64(h.Backlog))
		m.Gauge("evidence", "Proofs held that an operator contradicted itself.", float64(h.Evidence))
		m.Gauge("lab_allowances", "Settings in force that are meant only for tests.", float64(len(h.Allowances)))
		m.Gauge("spare_operators", "Operators that take part and have not halted, as seen from here, less the quorum.", float64(h.Issuing().Len()-p.Quorum))
		m.Gauge("halted_operators", "Operators that have halted, as seen from here.", float64(len(h.Halts())))
		for operator, reason := range h.Halts() {
			m.With("operator", strconv.Itoa(operator)).With("reason", strings.ToValidUTF8(reason, "?")).Flag("halted", "1 for each operator that has halted, with its reason.", true)
		}
		for _, w := range h.Workers {
			m := m.With("worker", w.Name)
			for _, state := range []api.WorkerState{api.WorkerOK, api.WorkerFailing, api.WorkerMissing} {
				m.With("state", string(state)).Flag("worker_state", "1 for the state that the worker is in.", w.State == state)
			}
			for _, role := range w.Roles {
				m.With("role", role).Flag("worker_connected", "1 for each role in which the worker is connected.", true)
			}
		}
		for _, peer := range h.Peers {
			m := m.With("peer", strconv.Itoa(peer.Operator))
			m.Flag("peer_up", "1 if the peer and this operator have lately heard each other.", peer.Up)
			m.Flag("peer_recovering", "1 if the peer says that it is recovering.", peer.Recovering)
			m.Gauge("peer_clock_offset_seconds", "The peer's clock less ours, when it was last heard.", peer.ClockOffset.Seconds())
			m.Gauge("peer_windows", "How many windows the peer says that it has.", float64(peer.Published))
			m.Gauge("peer_slice", "The newest signed slice that the peer says it has.", float64(peer.Slice))
			m.Counter("peer_verdicts", "The peer's verdicts on the requests that this front door has sealed.", peer.Verdicts)
			m.Counter("peer_disagreements", "The noes among those verdicts.", peer.Disagreements)
		}
	})
}

// validationGauges returns the metrics of an operator's own checks.
func validationGauges(stats func() validate.Stats) prometheus.Collector {
	return admin.Collector(func(m admin.Metrics) {
		s := stats()
		m.Flag("validation_failing", "1 while this operator's own resolver or network is failing.", s.Failing)
		m.Gauge("validation_pending", "Requests and ACME challenges with no last verdict yet.", float64(s.Pending))
		for _, resource := range []string{"cpu", "sockets", "resolver", "hosts"} {
			m.With("resource", resource).Flag("validation_scarce", "1 for what names are waiting for.", s.Scarce == resource)
		}
		m.Counter("validation_started", "Names whose first attempt has begun.", s.Started)
		m.Gauge("validation_lookups", "Names that are waiting for the resolver.", float64(s.Lookups))
		m.Gauge("validation_connections", "Names that are waiting for a site.", float64(s.Connections))
		m.Gauge("validation_observation_bytes", "Disk used by observations.", float64(s.ObservationBytes))
		m.Gauge("validation_suffix_list_age_seconds", "Time since the Public Suffix List in force was published.", time.Since(s.SuffixList).Seconds())
		for result, count := range map[string]uint64{"yes": s.Yes, "no": s.No, "dropped": s.Dropped} {
			m.With("result", result).Counter("validation_results", "Checks that have ended.", count)
		}
		m.Counter("validation_attempts", "Attempts at a name.", s.Attempts)
		m.Counter("validation_retries", "Attempts after the first.", s.Retries)
		m.Counter("validation_throttled", "Attempts at which a site asked for a pause.", s.Throttled)
		m.Counter("validation_observations_lost", "Observations that could not be stored.", s.ObservationsLost)
	})
}
