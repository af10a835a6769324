package message

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// MaxNames is the most names in an Asking or a Fetching.
const MaxNames = 2048

// A Cosignature is one operator's signature on the window with the given number.
type Cosignature struct {
	Number uint64
	window.Signature
}

func (c *Cosignature) Marshal() []byte {
	var w wire.Writer
	w.U64(c.Number)
	return c.Append(w)
}

func parseCosignature(body []byte) (*Cosignature, error) {
	r := wire.NewReader(body)
	return &Cosignature{r.Batch(), lane.ReadCosignature(r, r.Len())}, r.Done()
}

// Asking names parcels for which their sender still lacks a receipt.
type Asking []mtc.Hash

func (a Asking) Marshal() []byte {
	var w wire.Writer
	w.Hashes(a)
	return w
}

func parseAsking(body []byte) (Asking, error) {
	r := wire.NewReader(body)
	return r.Hashes(MaxNames), r.Done()
}

// Fetching asks for stored messages by name.
type Fetching []Wanted

// Wanted is one name. If it is a record or the header of an outcome list, up to
// Ancestors of those before it are wanted too, newest first.
type Wanted struct {
	Name      mtc.Hash
	Ancestors int
}

func (f Fetching) Marshal() []byte {
	var w wire.Writer
	w.U32(len(f))
	for _, wanted := range f {
		w.Hash(wanted.Name)
		w.U16(wanted.Ancestors)
	}
	return w
}

func parseFetching(body []byte) (Fetching, error) {
	r := wire.NewReader(body)
	f := make(Fetching, r.Count(MaxNames))
	for i := range f {
		f[i] = Wanted{r.Hash(), r.U16()}
	}
	return f, r.Done()
}

// A ChainRecord proves an amendment to a peer that lacks it: see [window.Chain].
type ChainRecord []byte

// A Decision is an operator's record that a number is this window, and no other.
type Decision struct {
	Window *window.Window
	// Proof is the quorum of precommits, or nil if a quorum's signatures on the
	// window came first.
	Proof agree.Votes
	// Policy is the newest that Window names. The amendments behind it are stored
	// with each decision, so that the last is enough to read the rest of the disk.
	// Marshal takes nil for the founding policy.
	Policy *policy.Policy
}

func (d *Decision) Marshal() []byte {
	var w wire.Writer
	w.Bytes(d.Window.Marshal())
	w.Bool(d.Proof != nil)
	if d.Proof != nil {
		w.Bytes(d.Proof.Marshal())
	}
	if d.Policy != nil {
		for _, p := range slices.Backward(slices.Collect(d.Policy.History())[:d.Policy.Revision()]) {
			w.U64(p.First() - policy.Delay)
			w.Bytes(p.Amendment().Marshal())
		}
	}
	return w
}

func parseDecision(p *policy.Policy, body []byte) (*Decision, error) {
	r := wire.NewReader(body)
	d, decided := Decision{Policy: p.Founding()}, r.Bytes()
	var proof []byte
	if r.Bool() {
		proof = r.Bytes()
	}
	for r.More() {
		recorded := r.Batch()
		a, err := policy.ParseAmendment(r.Bytes())
		if err != nil {
			return nil, err
		}
		if d.Policy, err = d.Policy.Amend(a, recorded); err != nil {
			return nil, err
		}
	}
	var err error
	if d.Window, err = window.Parse(d.Policy, decided); err != nil {
		return nil, err
	}
	if proof != nil {
		if d.Proof, err = agree.ParseVotes(d.Policy, proof); err != nil {
			return nil, err
		}
	}
	return &d, r.Done()
}
