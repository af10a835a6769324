package api

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Health is an operator's own account of its state.
type Health struct {
	Operator   int      `json:"operator"`
	Policy     mtc.Hash `json:"policy"`
	Release    string   `json:"release,omitempty"`
	Recovering bool     `json:"recovering"`
	Published  uint64   `json:"published"` // count of windows
	Round      int      `json:"round"`     // of agreement on the next slice
	Backlog    int      `json:"backlog"`   // requests that await this operator's verdict
	Evidence   int      `json:"evidence"`  // count of proofs that an operator lied
	Peers      []Peer   `json:"peers"`
	Workers    []Worker `json:"workers,omitempty"`
	// Slice is the number of the newest slice that a quorum has signed. There are none while nothing is asked for.
	Slice     uint64    `json:"slice"`
	SliceTime time.Time `json:"slice_time,omitzero"`
	// OldestSeal is for how long endorsed requests have waited for a signed slice.
	OldestSeal time.Duration `json:"oldest_seal_ns"`
	// NoQuorum is for how long the operator has been in touch with less than a quorum.
	NoQuorum time.Duration `json:"no_quorum_ns,omitempty"`
	// BatchFull says that the open batch has reached its capacity, so that new certificates wait for its close.
	BatchFull bool `json:"batch_full,omitempty"`
	// Forgetful says that the operator counts among the faulty, if its disk was lost or restored before this start.
	Forgetful bool `json:"forgetful"`
	// Halted is the reason for which the operator endorses no new certificate, if it has halted. That is no fault.
	Halted string `json:"halted,omitempty"`
	// Failing names what of the operator's own keeps it from issuing, such as "disk".
	Failing string `json:"failing,omitempty"`
	// Problems lists what is broken besides: such as damaged files, or a disk that is nearly full.
	Problems []string `json:"problems,omitempty"`
	// Faults is what Diagnose says of the other fields.
	Faults []Fault `json:"faults,omitempty"`
	// Allowances lists the settings in force that are meant only for tests.
	Allowances []string `json:"allowances,omitempty"`
	// Submitted is the amendment that it has taken, until a window records one or it expires.
	Submitted *Submitted `json:"submitted,omitempty"`
}

// Submitted describes an amendment that a quorum has approved, and that no window has recorded.
type Submitted struct {
	Number  int      `json:"number"`
	Changes []string `json:"changes"` // sentences
}

// A Peer is another operator, as this one sees it.
type Peer struct {
	Operator    int           `json:"operator"`
	Up          bool          `json:"up"` // each hears the other
	Recovering  bool          `json:"recovering"`
	Unable      bool          `json:"unable,omitempty"` // by its own word, to endorse a certificate from this front door
	Halted      string        `json:"halted,omitempty"` // its reason, when it was last heard
	ClockOffset time.Duration `json:"clock_offset_ns"`  // its clock less ours
	Published   uint64        `json:"published"`
	Slice       uint64        `json:"slice"`
	// Verdicts counts its verdicts on the requests that this front door has sealed, and
	// Disagreements the noes among them.
	Verdicts      uint64 `json:"verdicts"`
	Disagreements uint64 `json:"disagreements"`
	// OtherRelease says that it is down because it runs a release with which this one cannot talk.
	OtherRelease bool `json:"other_release,omitempty"`
}

// TakesPart reports whether the peer counts towards a quorum.
func (p Peer) TakesPart() bool { return p.Up && !p.Recovering && !p.Unable }

// Active returns the operators that are taking part, as this one sees it.
func (h *Health) Active() policy.Set {
	var active policy.Set
	if !h.Recovering && h.Failing == "" {
		active = active.With(h.Operator)
	}
	for _, peer := range h.Peers {
		if peer.TakesPart() {
			active = active.With(peer.Operator)
		}
	}
	return active
}

// Deadline is how long after its close a batch may take to be published.
const Deadline = 10 * time.Minute

// StallAfter is how long endorsed requests may wait for a signed slice. It outlasts two leaders that fail in a row.
const StallAfter = 10 * time.Second

// Late reports whether a batch should have been published by now. Where periods are
// short, as in a lab, it does not wait for the Deadline.
func Late(p *policy.Policy, batch uint64, now time.Time) bool {
	return now.Sub(p.Close(batch)) > min(Deadline, max(p.Period, time.Minute))
}

// A FaultKind is a way in which an operator is not healthy.
type FaultKind string

// The kinds of fault, with causes before their effects.
const (
	Failing    FaultKind = "failing"    // something of its own keeps it from issuing
	Recovering FaultKind = "recovering" // it has not caught up since it started
	Isolated   FaultKind = "isolated"   // it is in touch with less than a quorum
	Stalled    FaultKind = "stalled"    // endorsed requests are getting no signed slice
	Behind     FaultKind = "behind"     // it lacks a batch that is late
	Impaired   FaultKind = "impaired"   // it has Problems, and may be issuing all the same
)

// A Fault is one reason why an operator is not healthy.
type Fault struct {
	Kind FaultKind `json:"kind"`
	Why  string    `json:"why"`
}

// Diagnose returns the operator's faults, in the order of their kinds. It is the one
// definition of health, for an operator's own answer and for all who read that.
func (h *Health) Diagnose(p *policy.Policy, now time.Time) (faults []Fault) {
	if h.Failing != "" {
		faults = append(faults, Fault{Failing, "its own " + h.Failing + " is failing"})
	}
	if h.Recovering {
		faults = append(faults, Fault{Recovering, "it is catching up, and takes no part in issuance yet"})
	}
	if peers := h.Active().With(h.Operator).Len() - 1; peers < p.Quorum-1 {
		reached := fmt.Sprintf("%d peers that take part", peers)
		if peers == 1 {
			reached = "1 peer that takes part"
		}
		faults = append(faults, Fault{Isolated, fmt.Sprintf("it is in touch with %s, and it takes %d%s", reached, p.Quorum-1, h.otherReleases())})
	}
	if h.OldestSeal > StallAfter {
		faults = append(faults, Fault{Stalled, fmt.Sprintf("requests have waited %v for slice %d", h.OldestSeal.Round(time.Second), h.Slice+1)})
	}
	if Late(p, h.Published, now) {
		faults = append(faults, Fault{Behind, fmt.Sprintf("it lacks batch %d, which closed %v ago", h.Published, now.Sub(p.Close(h.Published)).Round(time.Second))})
	}
	for _, problem := range h.Problems {
		faults = append(faults, Fault{Impaired, problem})
	}
	return faults
}

// otherReleases returns the end of a sentence, if any peers run another release.
func (h *Health) otherReleases() string {
	var others policy.Set
	for _, peer := range h.Peers {
		if peer.OtherRelease {
			others = others.With(peer.Operator)
		}
	}
	if others == 0 {
		return ""
	}
	return fmt.Sprintf("; it cannot talk to the release at operators %v", others)
}

// Fresh reports whether the operator has no fault.
func (h *Health) Fresh(p *policy.Policy, now time.Time) bool { return len(h.Diagnose(p, now)) == 0 }
