package api

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// An Inclusion is the acknowledgement of a request for a certificate: its entry, and the path
// from there to the root of a slice that a quorum has signed.
type Inclusion struct {
	Entry Entry
	Path  []mtc.Hash
	// Slice is the entry's own or a later one. After decoding it is nil until [Inclusion.Parse].
	Slice *window.SignedSlice
	// Complete says that the slice makes the standalone certificate, which a bulk answer
	// then leaves out. [Status.Lean] sets it.
	Complete bool

	received *received
	sameAs   *int // the earlier result of a bulk answer that has the slice
}

// received is a slice as it came, which the inclusions of one answer share.
type received struct {
	bytes  []byte
	parsed *window.SignedSlice
}

type inclusionJSON struct {
	Entry    Entry      `json:"entry"`
	Path     []mtc.Hash `json:"path"`
	Slice    []byte     `json:"slice,omitempty"`
	SameAs   *int       `json:"same_as,omitempty"`
	Complete bool       `json:"complete,omitempty"`
}

func (in *Inclusion) plain() *inclusionJSON {
	out := &inclusionJSON{in.Entry, in.Path, nil, in.sameAs, in.Complete}
	if in.Slice != nil {
		out.Slice = in.Slice.Marshal()
	} else if in.received != nil {
		out.Slice = in.received.bytes
	}
	return out
}

func (j *inclusionJSON) inclusion() *Inclusion {
	return &Inclusion{Entry: j.Entry, Path: j.Path, Complete: j.Complete, received: &received{bytes: j.Slice}, sameAs: j.SameAs}
}

// MarshalJSON implements json.Marshaler.
func (in *Inclusion) MarshalJSON() ([]byte, error) { return json.Marshal(in.plain()) }

// UnmarshalJSON implements json.Unmarshaler.
func (in *Inclusion) UnmarshalJSON(b []byte) error {
	var j inclusionJSON
	err := json.Unmarshal(b, &j)
	*in = *j.inclusion()
	return err
}

// Parse sets Slice from the bytes that were received, unless it is set. If p lacks the
// amendment in force for the slice, the error is window.ErrUnknownPolicy.
// Inclusions of one answer get the same pointer for the same slice, and must be parsed one at a time.
func (in *Inclusion) Parse(p *policy.Policy) (err error) {
	switch {
	case in.Slice != nil:
		return nil
	case in.received == nil:
		return errors.New("the inclusion has no slice")
	case in.received.parsed == nil:
		in.received.parsed, err = window.ParseSignedSlice(p, in.received.bytes)
	}
	in.Slice = in.received.parsed
	return err
}

// Verify returns nil if a quorum has signed a log that has a certificate for r's key and
// names, of r's batch or a later one.
func (in *Inclusion) Verify(p *policy.Policy, r *request.Request) error {
	if err := in.VerifyPath(p, r); err != nil {
		return err
	}
	return in.Slice.Verify(p)
}

// VerifyPath is Verify without the slice's signatures, which many inclusions may share.
func (in *Inclusion) VerifyPath(p *policy.Policy, r *request.Request) error {
	_, err := in.certificate(p, r)
	return err
}

// Standalone returns r's certificate in DER. The caller must have verified the slice. It
// fails as [window.SignedSlice.Standalone] does if the slice does not complete the entry.
func (in *Inclusion) Standalone(p *policy.Policy, r *request.Request) ([]byte, error) {
	c, err := in.certificate(p, r)
	if err != nil {
		return nil, err
	}
	return in.Slice.Standalone(p, c, in.Path)
}

func (in *Inclusion) certificate(p *policy.Policy, r *request.Request) (*mtc.Certificate, error) {
	if err := in.Parse(p); err != nil {
		return nil, err
	}
	e := in.Entry
	switch {
	case r.Revocation != nil:
		return nil, errors.New("a revocation has no entry")
	case e.Batch < r.Batch || e.Batch > in.Slice.Batch:
		return nil, fmt.Errorf("an entry of batch %d is no answer to a request of batch %d in a slice of batch %d", e.Batch, r.Batch, in.Slice.Batch)
	}
	subject, err := mtc.AppendSubject(nil, r.Key, r.Names)
	if err != nil {
		return nil, err
	}
	c, err := mtc.CertificateOf(p.SliceTemplate(e.Batch).AppendEntry(nil, subject, uint64(e.Validators)), r.Key, e.Index)
	if err != nil {
		return nil, err
	}
	return c.WithPath(in.Slice.Log(), in.Path)
}

// A Packer makes the results of one bulk answer, in order. It sends each signed slice once,
// and no certificate that the client can make from one. Its zero value is ready.
type Packer struct {
	// Quorum, if set, lets it leave out the signatures that an entry does not need.
	Quorum int
	// Bare leaves out the inclusion beside a compact certificate, which proves as much in a fiftieth of the bytes.
	Bare bool

	count int
	sent  map[sliceName]int
}

type sliceName struct {
	number  uint64
	signers policy.Set
}

// Next returns the next result, which is status or else err. It does not change status.
func (k *Packer) Next(status *Status, err error) StatusResult {
	n := k.count
	k.count++
	switch {
	case status == nil:
		return StatusResult{Problem: NewProblem(err)}
	case status.Inclusion == nil:
		return StatusResult{Status: status}
	}
	s := status.Lean()
	in := s.Inclusion
	if k.Bare && len(s.Certificate) > 0 {
		s.Inclusion = nil
		return StatusResult{Status: s}
	}
	if k.sent == nil {
		k.sent = map[sliceName]int{}
	}
	in.Slice = in.needed(k.Quorum)
	name := sliceName{in.Slice.Number, in.Slice.Signers()}
	if first, ok := k.sent[name]; ok {
		in.Slice, in.received, in.sameAs = nil, nil, &first
	} else {
		k.sent[name] = n
	}
	return StatusResult{Status: s}
}

// needed returns the slice with only its first quorum of signatures, if all those are by validators. They are then
// the standalone certificate's. Any finer choice would give one answer many copies of a slice.
func (in *Inclusion) needed(quorum int) *window.SignedSlice {
	first := &window.SignedSlice{Slice: in.Slice.Slice, Signatures: in.Slice.Signatures[:min(quorum, len(in.Slice.Signatures))]}
	if quorum == 0 || first.Signers()&^in.Entry.Validators != 0 {
		return in.Slice
	}
	return first
}

// Lean returns a copy of s and its inclusion, without a certificate that can be made from that. A
// call keeps its statuses so, since a standalone certificate is fifty times the size of its request.
func (s *Status) Lean() *Status {
	lean := *s
	if s.Inclusion != nil {
		lean.Inclusion = new(*s.Inclusion)
		if len(s.Certificate) > 0 && s.Inclusion.makes(s.Certificate) {
			lean.Certificate, lean.Inclusion.Complete = nil, true
		}
	}
	return &lean
}

// makes reports whether der is a standalone certificate that the inclusion can stand for.
func (in *Inclusion) makes(der []byte) bool {
	c, err := mtc.ParseCertificate(der)
	if err != nil || len(c.Signatures) == 0 || c.Index != in.Entry.Index || c.End != in.Slice.Size {
		return false
	}
	return (in.Slice.Signers()&in.Entry.Validators).Len() >= len(c.Signatures) && len(in.Slice.Signatures[0].Subtree) > 0
}

// A resultJSON is a [StatusResult] with no marshaler around its slice. Package json
// scans all that passes through one, twice on the way in, and a slice is most of an answer.
type resultJSON struct {
	Status  *statusJSON `json:"status,omitempty"`
	Problem *Problem    `json:"problem,omitempty"`
}

type statusJSON struct {
	Status
	Inclusion *inclusionJSON `json:"inclusion,omitempty"`
}

// Encode is e.Encode(r), at a fraction of the cost.
func (r StatusResult) Encode(e *json.Encoder) error {
	if r.Status == nil || r.Status.Inclusion == nil {
		return e.Encode(r)
	}
	return e.Encode(resultJSON{&statusJSON{*r.Status, r.Status.Inclusion.plain()}, r.Problem})
}

// UnmarshalJSON implements json.Unmarshaler, and takes any bytes. It gives every inclusion its slice's bytes.
func (s *StatusResponse) UnmarshalJSON(b []byte) error {
	var plain struct {
		Results []resultJSON `json:"results"`
	}
	if err := json.Unmarshal(b, &plain); err != nil {
		return err
	}
	s.Results = make([]StatusResult, len(plain.Results))
	sent := map[int]*received{}
	for i, result := range plain.Results {
		if s.Results[i].Problem = result.Problem; result.Status == nil {
			continue
		}
		if s.Results[i].Status = &result.Status.Status; result.Status.Inclusion == nil {
			continue
		}
		in := result.Status.Inclusion.inclusion()
		if in.sameAs != nil {
			in.received, in.sameAs = sent[*in.sameAs], nil // A wrong number fails in Parse.
		}
		s.Results[i].Status.Inclusion, sent[i] = in, in.received
	}
	return nil
}
