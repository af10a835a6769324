package owner

import "time"

// A State is what a renewal did for a site.
type State string

// The states of a site.
const (
	NotDue  State = "not_due"
	Renewed State = "renewed"
	Busy    State = "busy" // another run has the directory
	Failed  State = "failed"
)

// A Result describes a site at the end of a renewal.
type Result struct {
	Dir   string `json:"dir"`
	State State  `json:"state"`
	Error string `json:"error,omitempty"`
	// FailedNames are those for which the request was rejected. Others may fail too.
	FailedNames []string `json:"failed_names,omitempty"`
	// Urgent is set, whatever the state, if what the site serves is revoked or has under a
	// day left. So it is if the site failed, and its newest certificate is revoked.
	Urgent bool   `json:"urgent,omitempty"`
	Alarm  string `json:"alarm,omitempty"` // why it is urgent
	// These describe its newest certificate, if it has one.
	Revoked  bool      `json:"revoked,omitempty"`
	Names    []string  `json:"names,omitempty"`
	NotAfter time.Time `json:"not_after,omitzero"`
	Due      time.Time `json:"due,omitzero"`
}

func (r *Result) describe(k *kept) {
	r.Names, r.NotAfter, r.Due = k.Names, k.NotAfter.UTC(), k.due().UTC()
	r.Revoked = k.revoked
}
