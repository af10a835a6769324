package message

import (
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

// A Decision is an operator's record that a number is this window, and no other.
type Decision struct {
	Window *window.Window
	// Proof is the quorum of precommits, or nil if a quorum's signatures on the
	// window came first.
	Proof agree.Votes
}

func (d *Decision) Marshal() []byte {
	var w wire.Writer
	w.Bytes(d.Window.Marshal())
	w.Bool(d.Proof != nil)
	if d.Proof != nil {
		w.Bytes(d.Proof.Marshal())
	}
	return w
}

func parseDecision(p *policy.Policy, body []byte) (*Decision, error) {
	r := wire.NewReader(body)
	var d Decision
	var err error
	if d.Window, err = window.Parse(p, r.Bytes()); err != nil {
		return nil, err
	}
	if r.Bool() {
		if d.Proof, err = agree.ParseVotes(p, r.Bytes()); err != nil {
			return nil, err
		}
	}
	return &d, r.Done()
}
