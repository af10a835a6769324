package api

import (
	"strings"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A State is how far a request has come. Included and Revoked are in the log, and final.
// Pending and Rejected are one front door's word, and Rejected is final only without [Status.SoFar].
type State string

// The states of a request.
const (
	Pending  State = "pending"
	Included State = "included"
	Rejected State = "rejected"
	Revoked  State = "revoked" // a revocation, which the list of Status.Batch has
)

// Status is one operator's account of a request. Only the inclusion and the certificate can be
// checked; believe the rest when more operators agree than may be lying.
type Status struct {
	ID       request.ID `json:"id"`
	State    State      `json:"state"`
	Names    []string   `json:"names,omitempty"`
	Verdicts []Verdict  `json:"verdicts,omitempty"`
	// Revokes says that a pending or rejected request is a revocation.
	Revokes bool `json:"revokes,omitempty"`
	// SoFar says that a rejected request has not expired. Operators that lied may still say yes
	// at another door, which can then have it issued.
	SoFar bool `json:"so_far,omitempty"`
	// Batch is the batch of the outcome, once there is one.
	Batch *uint64 `json:"batch,omitempty"`
	// Entries has one element for an included request, or more if it was
	// entered again with more validators.
	Entries []Entry `json:"entries,omitempty"`
	// Inclusion is present while the operator has a signed slice to show for an entry.
	Inclusion *Inclusion `json:"inclusion,omitempty"`
	// Certificate is in DER, and is present only when it is usable. It is the standalone form
	// until its batch's window is published.
	Certificate []byte `json:"certificate,omitempty"`
	// MissingSigners are the validators that have not signed a head that has the entry,
	// while the certificate is not usable.
	MissingSigners policy.Set `json:"missing_signers,omitempty"`
	// LastChancePassed says that the request will not be entered again: only a
	// missing signature can still make its certificate usable.
	LastChancePassed bool   `json:"last_chance_passed,omitempty"`
	Detail           string `json:"detail,omitempty"`
	// Bar is BadPublicKey or AlreadyRevoked, if an entry that is short, or any of an ACME order, is revoked. It is not sent.
	Bar request.Problem `json:"-"`
	// RetryAfter is how many seconds the owner of a pending request should let pass before its next call.
	RetryAfter float64 `json:"retry_after,omitempty"`
}

// Settled reports whether there is nothing left to wait for at this operator: the request is
// rejected, or its certificate or revocation is here.
func (s *Status) Settled() bool {
	return s.State == Rejected || s.State == Revoked || len(s.Certificate) > 0 || s.Inclusion != nil && s.Inclusion.Complete
}

// Barred reports whether the request was rejected although a quorum said yes, as
// when its key is listed while it waits. Detail then has the reason.
func (s *Status) Barred(quorum int) bool {
	yes := 0
	for _, v := range s.Verdicts {
		if v.Yes {
			yes++
		}
	}
	return s.State == Rejected && yes >= quorum
}

// Size returns about how many bytes s takes.
func (s *Status) Size() int {
	size := 256 + len(s.Certificate)
	for _, name := range s.Names {
		size += 16 + len(name)
	}
	for _, v := range s.Verdicts {
		size += 64 + len(v.Detail) + len(v.Others)
	}
	return size
}

// A Verdict is what one operator found when it checked a request.
type Verdict struct {
	Operator int    `json:"operator"`
	Yes      bool   `json:"yes"`
	Final    bool   `json:"final,omitempty"` // of a no: no yes will follow
	Problem  string `json:"problem,omitempty"`
	Name     string `json:"name,omitempty"`
	Detail   string `json:"detail,omitempty"`
	// Others has the other names that had failed by then, with spaces between.
	Others string `json:"others,omitempty"`
}

// NewVerdict spells out an operator's verdict on a request for names. A name
// index that is out of range, as a lying operator may send, names nothing.
func NewVerdict(operator int, v request.Verdict, names []string) Verdict {
	if v.Yes() {
		return Verdict{Operator: operator, Yes: true}
	}
	out := Verdict{Operator: operator, Final: v.Final, Problem: v.Problem.String(), Detail: v.Detail}
	for i := range v.Others.All() {
		if i < len(names) {
			out.Others = strings.TrimSpace(out.Others + " " + names[i])
		}
	}
	if int(v.Name) < len(names) && v.Problem != request.BadPublicKey && v.Problem != request.AlreadyRevoked {
		out.Name = names[v.Name]
	}
	return out
}

// String returns "yes", or "no" and the reason.
func (v Verdict) String() string {
	if v.Yes {
		return "yes"
	}
	reason := Problem{Type: v.Problem, Name: v.Name, Detail: v.Detail}
	if v.Others != "" {
		return "no: " + reason.Error() + "; also failed: " + v.Others
	}
	return "no: " + reason.Error()
}

// An Entry is a request's place in the log.
type Entry struct {
	Batch      uint64     `json:"batch"`
	Index      uint64     `json:"index"`
	Validators policy.Set `json:"validators"`
}

// A StatusQuery asks about 1 to MaxBulk requests.
type StatusQuery struct {
	IDs []request.ID `json:"ids"`
}

// A StatusResponse answers a StatusQuery or a Submission, in order. A [Packer] makes its results.
type StatusResponse struct {
	Results []StatusResult `json:"results"`
}

// A StatusResult has either a status or a problem.
type StatusResult struct {
	Status  *Status  `json:"status,omitempty"`
	Problem *Problem `json:"problem,omitempty"`
}
