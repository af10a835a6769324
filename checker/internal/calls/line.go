// Package calls tests a record of single ACME calls, as the command story writes it.
//
// The lab's record has what became of each order. This one has every call and its answer, so it can
// test what is promised of nonces, repeats, account keys, restored doors, stops, halts and the audit trail.
package calls

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// The types of line.
const (
	Run    = "run"    // the first line, with the policy
	Call   = "call"   // an ACME call and its answer
	Fault  = "fault"  // something done to an operator, which took from Started until Time
	Health = "health" // an answer of /acme/health
	Trail  = "trail"  // an operator's audit trail
	List   = "list"   // a batch's revocation list
	End    = "end"
)

// The kinds of call.
const (
	NewAccount    = "new-account"
	Account       = "account"
	Contacts      = "contacts"
	KeyChange     = "key-change"
	Deactivate    = "deactivate"
	NewOrder      = "new-order"
	Order         = "order"
	Authorization = "authorization"
	GiveUp        = "give-up" // deactivates an authorization
	Challenge     = "challenge"
	Finalize      = "finalize"
	Certificate   = "certificate"
	Revoke        = "revoke"
)

// The faults. Each lasts from its line's Started until its Time.
const (
	Stop      = "stop" // from SIGTERM until the process has gone
	Down      = "down" // from then until it takes orders again
	Kill      = "kill" // this and the next three last until it takes orders again
	Pause     = "pause"
	OldDisk   = "old-disk"
	EmptyDisk = "empty-disk"
	Start     = "start"    // the process was started
	Halt      = "halt"     // the command ran, and confirmed the change
	Resume    = "resume"   // likewise
	Overload  = "overload" // of all operators
)

// A Line has the members of every type of line.
type Line struct {
	Type    string    `json:"type"`
	Started time.Time `json:"started,omitzero"`
	Time    time.Time `json:"time"`
	Policy  string    `json:"policy,omitempty"`
	Door    int       `json:"door,omitempty"` // the operator that was called, or struck
	Op      string    `json:"op,omitempty"`   // the kind of call or fault

	Owner   int    `json:"owner,omitempty"`   // each has one account
	Key     int    `json:"key,omitempty"`     // which of the owner's keys signed, from 1
	NewKey  int    `json:"new_key,omitempty"` // of a key change
	Message int    `json:"message,omitempty"` // the same for calls with the same bytes
	Due     bool   `json:"due,omitempty"`     // a client would make this call, and needs it to succeed
	Unknown bool   `json:"unknown,omitempty"` // its User-Agent is not a stock client's
	Order   string `json:"order,omitempty"`   // its ID
	Home    int    `json:"home,omitempty"`    // the order's front door
	Name    string `json:"name,omitempty"`
	Subject []byte `json:"subject,omitempty"` // the key in the CSR

	Status     int    `json:"status,omitempty"`
	Error      string `json:"error,omitempty"` // why there was no answer
	Problem    string `json:"problem,omitempty"`
	Detail     string `json:"detail,omitempty"`
	RetryAfter string `json:"retry_after,omitempty"`
	Location   string `json:"location,omitempty"`
	State      string `json:"state,omitempty"`
	Contact    string `json:"contact,omitempty"` // the account's, as the answer shows it
	Raw        []byte `json:"raw,omitempty"`     // a certificate, a list or a trail
}

// OK reports whether a call succeeded.
func (l *Line) OK() bool { return l.Status/100 == 2 }

// tookEffect is like OK, and also takes a door's word that a certificate is revoked already.
func (l *Line) tookEffect() bool { return l.OK() || l.Problem == "alreadyRevoked" }

// TurnedAway reports whether a call ended as it may in an overload: with 503, or with no answer before there is an order.
func (l *Line) TurnedAway() bool {
	return l.Status == http.StatusServiceUnavailable || l.Status == 0 && (l.Op == NewAccount || l.Op == NewOrder)
}

func (l *Line) String() string {
	return fmt.Sprintf("%s owner %d key %d: %s %.8s at operator %d gave %d %s %s %.200s%s after %.1f s",
		l.Started.Format("15:04:05.000"), l.Owner, l.Key, l.Op, l.Order, l.Door,
		l.Status, l.State, l.Problem, l.Detail, l.Error, l.Time.Sub(l.Started).Seconds())
}

// Read returns the lines of a record.
func Read(r io.Reader) (lines []*Line, err error) {
	for in := json.NewDecoder(bufio.NewReader(r)); in.More(); {
		l := new(Line)
		if err := in.Decode(l); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(lines)+1, err)
		}
		lines = append(lines, l)
	}
	return lines, nil
}
