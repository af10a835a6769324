package record

import (
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Shown is what a site did when an operator asked for a challenge response.
type Shown struct {
	Time     time.Time         `json:"time"`
	Site     population.Serial `json:"site"`
	Operator int               `json:"operator"`
	Name     string            `json:"name"`
	Method   string            `json:"method"`
	Answer   string            `json:"answer,omitempty"`
	Behavior string            `json:"behavior"`
}

// CAA is a CAA record that an operator was shown.
type CAA struct {
	Time     time.Time         `json:"time"`
	Site     population.Serial `json:"site"`
	Operator int               `json:"operator"`
	Name     string            `json:"name"`
	Flag     uint8             `json:"flag"`
	Tag      string            `json:"tag"`
	Value    string            `json:"value"`
}

// Request is a request, just before it is first sent.
type Request struct {
	Time    time.Time         `json:"time"`
	Site    population.Serial `json:"site"`
	Attempt int               `json:"attempt,omitempty"`
	Class   string            `json:"class"`
	Expect  string            `json:"expect"`
	Method  string            `json:"method"`
	Names   []string          `json:"names"`
	Account []byte            `json:"account"`
	Key     []byte            `json:"key"`
	ID      request.ID        `json:"id,omitzero"`
	Raw     []byte            `json:"raw,omitempty"`
}

// Order is an ACME order that has just been made.
type Order struct {
	Time     time.Time         `json:"time"`
	Site     population.Serial `json:"site"`
	Attempt  int               `json:"attempt,omitempty"`
	Operator int               `json:"operator"`
	Order    string            `json:"order"` // its URL
}

// Ack is the answer to a request that was sent: an acknowledgement, or why there is none.
type Ack struct {
	Time      time.Time         `json:"time"`
	Site      population.Serial `json:"site"`
	Attempt   int               `json:"attempt,omitempty"`
	Operator  int               `json:"operator,omitempty"`
	Inclusion *Inclusion        `json:"inclusion,omitempty"`
	Error     string            `json:"error,omitempty"`
	Rejected  bool              `json:"rejected,omitempty"`
	// Certificate stands in for Inclusion, if the batch had closed by then.
	Certificate []byte `json:"certificate,omitempty"`
	// The rest is for an ACME order.
	ID      request.ID `json:"id,omitzero"`
	Order   string     `json:"order,omitempty"`  // its URL
	State   string     `json:"state,omitempty"`  // in the answer to its finalize
	Started time.Time  `json:"started,omitzero"` // when that was first sent
}

// Inclusion is an [api.Inclusion] whose slice and signatures have lines of their own.
type Inclusion struct {
	Entry   api.Entry  `json:"entry"`
	Path    []mtc.Hash `json:"path"`
	Slice   mtc.Hash   `json:"slice"`
	Signers policy.Set `json:"signers"`
}

// Status is an operator's account of a request.
type Status struct {
	Time      time.Time         `json:"time"`
	Site      population.Serial `json:"site"`
	Attempt   int               `json:"attempt,omitempty"`
	Operator  int               `json:"operator"`
	Published uint64            `json:"published"`
	Status    *api.Status       `json:"status,omitempty"`
	Inclusion *Inclusion        `json:"inclusion,omitempty"`
	Error     string            `json:"error,omitempty"`
}

// Obtained is what a client that may ask any operator ended up with.
type Obtained struct {
	Time        time.Time         `json:"time"`
	Site        population.Serial `json:"site"`
	Attempt     int               `json:"attempt,omitempty"`
	Certificate []byte            `json:"certificate,omitempty"`
	Rejected    bool              `json:"rejected,omitempty"`
	Error       string            `json:"error,omitempty"`
}

// Revocation is a revocation that was asked for, once its sender has had its answer.
type Revocation struct {
	Time    time.Time         `json:"time"`
	By      string            `json:"by"`
	Site    population.Serial `json:"site"`
	Attempt int               `json:"attempt,omitempty"`
	Raw     []byte            `json:"raw,omitempty"`  // the list that the operators decided on
	Held    []uint64          `json:"held,omitempty"` // the batch of each acknowledgement
}

// List is a batch's revocation list.
type List struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"`
	Batch  uint64    `json:"batch"`
	Raw    []byte    `json:"raw"`
}

// Document is a window, a slice's head, a checkpoint or the record of an amendment, the first time that it is seen.
type Document struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"`
	Raw    []byte    `json:"raw"`
}

// Signature is a signature on a window or a slice, the first time that it is seen.
type Signature struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"`
	Window mtc.Hash  `json:"window,omitzero"`
	Slice  mtc.Hash  `json:"slice,omitzero"`
	Raw    []byte    `json:"raw"`
}

// Seen says that a source served a window.
type Seen struct {
	Time    time.Time  `json:"time"`
	Source  string     `json:"source"`
	Number  uint64     `json:"number"`
	Window  mtc.Hash   `json:"window"`
	Signers policy.Set `json:"signers"`
}

// Entries is a run of a batch's entries.
type Entries struct {
	Time    time.Time `json:"time"`
	Source  string    `json:"source"`
	Batch   uint64    `json:"batch"`
	Index   uint64    `json:"index"`
	Entries [][]byte  `json:"entries"`
}

// Served is the result of reading a whole batch from a source.
type Served struct {
	Time    time.Time `json:"time"`
	Source  string    `json:"source"`
	Batch   uint64    `json:"batch"`
	Started time.Time `json:"started"`
	Count   uint64    `json:"count"`
	Root    mtc.Hash  `json:"root,omitzero"`
	Error   string    `json:"error,omitempty"`
}

// Text returns the text of err, or nothing if it is nil.
func Text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
