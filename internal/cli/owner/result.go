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
	// Urgent is set if the site failed, and its certificate is revoked or has under a day left.
	Urgent bool `json:"urgent,omitempty"`
	// These describe its newest certificate, if it has one.
	Revoked  bool      `json:"revoked,omitempty"`
	Names    []string  `json:"names,omitempty"`
	NotAfter time.Time `json:"not_after,omitzero"`
	Due      time.Time `json:"due,omitzero"`

	urgentFrom time.Time
}

func (r *Result) describe(k *kept) {
	r.Names, r.NotAfter, r.Due, r.urgentFrom = k.Names, k.NotAfter.UTC(), k.due().UTC(), k.NotAfter.Add(-k.lag())
	r.Revoked = k.revoked
}
