package message

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The most heads that a Pulse announces, messages that it encloses, and names in a Want.
const (
	MaxSynced   = 128
	MaxEnclosed = 512
	MaxNames    = 2048
)

// A Stamp tells one Pulse from all others of its sender.
type Stamp struct {
	Boot   uint64 // random at each start
	Serial uint64
}

// A Pulse says where its sender is. Each operator sends one to each peer a few times a second.
// It shows that the sender is up and what it has, and it is the answer to a peer that is recovering.
type Pulse struct {
	Stamp Stamp
	Echo  Stamp // of the receiver's latest Pulse: this one was made after it

	Clock time.Time
	Lag   time.Duration // that Pulse's Clock, less the sender's when it came
	Load  Load

	Recovering bool // or it has no keys for the open batch
	Waiting    bool // it has long had a seal, or many parcels, that only further slices can settle

	Next      uint64     // the first slice that it has not decided
	Signers   policy.Set // that it has on slice Next-1
	Published uint64     // the last slice of its own on which it has a quorum's signatures
	Windows   uint64     // how many its log serves
	Synced    []Synced

	Amendments int      // how many records of the chain it has
	Offer      mtc.Hash // of the amendment that it would have the next close record, or zero

	// Enclosed are proposals and votes that the receiver seems to lack. They travel inside,
	// so that whoever has the Pulse has them too. Marshal reads only Raw.
	Enclosed []*Message
}

// Synced announces signatures on a head that are on the sender's disk.
type Synced struct {
	Batch, Number uint64
	Closes        bool
	Signers       policy.Set
}

func (s *Pulse) Marshal() []byte {
	var w wire.Writer
	for _, v := range []uint64{s.Stamp.Boot, s.Stamp.Serial, s.Echo.Boot, s.Echo.Serial, s.Next, uint64(s.Signers), s.Published, s.Windows} {
		w.U64(v)
	}
	w.U64(uint64(s.Clock.UnixMicro()))
	w.U64(uint64(s.Lag))
	s.Load.write(&w)
	w.Bool(s.Recovering)
	w.Bool(s.Waiting)
	w.U8(s.Amendments)
	w.Hash(s.Offer)
	w.U32(len(s.Synced))
	for _, head := range s.Synced {
		w.U64(head.Batch)
		w.U64(head.Number)
		w.Bool(head.Closes)
		w.U64(uint64(head.Signers))
	}
	w.U32(len(s.Enclosed))
	for _, m := range s.Enclosed {
		w.Bytes(m.Raw)
	}
	return w
}

func parsePulse(p *policy.Policy, body []byte) (*Pulse, error) {
	r := wire.NewReader(body)
	s := &Pulse{
		Stamp: Stamp{r.U64(), r.U64()}, Echo: Stamp{r.U64(), r.U64()},
		Next: r.Slice(), Signers: policy.Set(r.U64()), Published: r.Slice(), Windows: r.Batch(),
		Clock: time.UnixMicro(int64(r.U64())), Lag: time.Duration(r.U64()), Load: readLoad(r),
		Recovering: r.Bool(), Waiting: r.Bool(), Amendments: r.U8(), Offer: r.Hash(),
	}
	for range r.Count(MaxSynced) {
		s.Synced = append(s.Synced, Synced{r.Batch(), r.Slice(), r.Bool(), policy.Set(r.U64())})
	}
	for range r.Count(MaxEnclosed) {
		raw := r.Bytes()
		if kind, _, _ := Split(raw); kind != SliceProposal && kind != SliceVotes {
			return nil, fmt.Errorf("a pulse cannot enclose a message of kind %d", kind)
		}
		m, err := ParseSliced(p, raw)
		if err != nil {
			return nil, err
		}
		s.Enclosed = append(s.Enclosed, m)
	}
	return s, r.Done()
}

// A Want asks for parcels, bodies, signatures or an amendment, by name.
type Want []mtc.Hash

func (names Want) Marshal() []byte {
	var w wire.Writer
	w.Hashes(names)
	return w
}

func parseWant(body []byte) (Want, error) {
	r := wire.NewReader(body)
	return r.Hashes(MaxNames), r.Done()
}
