package main

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// An event is one line of the record: a call and its answer, a visit to a site, a fault, or an entry of the final log.
type event struct {
	Kind     string
	From, To float64 // seconds of the run
	At       string  `json:",omitempty"` // the process
	Op       int     `json:",omitempty"` // its operator
	Aim      string  `json:",omitempty"` // what the client was trying

	Signer string `json:",omitempty"` // the thumbprint of the account key
	Name   string `json:",omitempty"` // each order and request has a name of its own
	Key    string `json:",omitempty"` // the subject key's hash
	ID     string `json:",omitempty"` // of a native request
	Path   string `json:",omitempty"`

	Code       int      `json:",omitempty"` // 0 if no answer came
	Status     string   `json:",omitempty"`
	Problem    string   `json:",omitempty"`
	Detail     string   `json:",omitempty"`
	Body       string   `json:",omitempty"` // a valid order, without the door's own address
	Index, End uint64   `json:",omitempty"` // a place or range in the log
	Hash       string   `json:",omitempty"` // the root of that range
	Validators uint64   `json:",omitempty"`
	Batch      uint64   `json:",omitempty"`
	Proof      []string `json:",omitempty"` // from Index to Hash
}

func (e event) ok() bool { return e.Code/100 == 2 }

// final reports whether the answer says more than "try again".
func (e event) final() bool { return e.Code != 0 && e.Code < 500 && e.Problem != "badNonce" }

func (e event) String() string { return string(get(json.Marshal(e))) }

type recorder struct {
	began time.Time
	mu    sync.Mutex
	file  *os.File // nil once the run is over
}

func (r *recorder) now() float64 { return float64(time.Since(r.began).Microseconds()) / 1e6 }

func (r *recorder) note(e event) event {
	e.To = r.now()
	e.From = cmp.Or(e.From, e.To)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != nil {
		get(r.file.WriteString(e.String() + "\n"))
	}
	return e
}

func (r *recorder) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	must(r.file.Close())
	r.file = nil
}

func load(dir string) (events []event) {
	f := get(os.Open(filepath.Join(dir, "record.jsonl")))
	defer f.Close()
	for in := json.NewDecoder(f); in.More(); {
		var e event
		must(in.Decode(&e))
		events = append(events, e)
	}
	return events
}
