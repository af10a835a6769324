// Package api defines the paths and JSON bodies of an operator's HTTP API,
// which docs/api.md describes. Package client speaks it.
package api

import (
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The paths, below an operator's URL.
const (
	PathRequests = "/v1/requests"        // POST a Submission; GET /{id} for a Status
	PathStatus   = "/v1/requests/status" // POST a StatusQuery
	PathPolicy   = "/v1/policy"          // GET the policy file
	PathHealth   = "/v1/health"          // GET a Health
	PathEvidence = "/v1/evidence"        // GET an Evidence
)

// Limits on one call.
const (
	MaxBulk     = 1000             // requests or IDs
	MaxBodySize = 4 << 20          // bytes sent to an operator
	MaxWait     = 60 * time.Second // how long a status call is held
)

// Health is an operator's own account of its state.
type Health struct {
	Operator   int      `json:"operator"`
	Policy     mtc.Hash `json:"policy"`
	Release    string   `json:"release,omitempty"`
	Recovering bool     `json:"recovering"`
	Published  uint64   `json:"published"` // count of windows
	Round      int      `json:"round"`     // of agreement on the next window
	Backlog    int      `json:"backlog"`   // requests that await this operator's verdict
	Evidence   int      `json:"evidence"`  // count of proofs that an operator lied
	Peers      []Peer   `json:"peers"`
	// Failing is "disk" or "resolver or network" while the operator's own is.
	Failing string `json:"failing,omitempty"`
	// Problems lists what is broken besides: damaged files, and recent panics.
	Problems []string `json:"problems,omitempty"`
	// Allowances lists the settings in force that are meant only for tests.
	Allowances []string `json:"allowances,omitempty"`
}

// A Peer is another operator, as this one sees it.
type Peer struct {
	Operator    int           `json:"operator"`
	Up          bool          `json:"up"`
	Recovering  bool          `json:"recovering"`
	ClockOffset time.Duration `json:"clock_offset_ns"` // its clock less ours
	Published   uint64        `json:"published"`
	// Verdicts counts its verdicts on requests that verdicts settled, and
	// Disagreements those that went against the outcome.
	Verdicts      uint64 `json:"verdicts"`
	Disagreements uint64 `json:"disagreements"`
}

// Active returns the operators that are taking part, as this one sees it.
func (h *Health) Active() policy.Set {
	var active policy.Set
	if !h.Recovering && h.Failing == "" {
		active = active.With(h.Operator)
	}
	for _, peer := range h.Peers {
		if peer.Up && !peer.Recovering {
			active = active.With(peer.Operator)
		}
	}
	return active
}

// Deadline is how long after its close a batch may take to be published.
const Deadline = 10 * time.Minute

// Fresh reports whether the operator takes part in issuance, has nothing broken,
// and has every window that was due by now.
func (h *Health) Fresh(p *policy.Policy, now time.Time) bool {
	return !h.Recovering && h.Failing == "" && len(h.Problems) == 0 && now.Sub(p.Close(h.Published)) <= Deadline
}

// Evidence lists an operator's proofs that another has lied. Each can be
// checked with the policy file alone.
type Evidence struct {
	Evidence [][]byte `json:"evidence"`
}
