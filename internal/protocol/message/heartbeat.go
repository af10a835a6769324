package message

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// MaxEnclosed is the most messages that a Heartbeat encloses.
const MaxEnclosed = 512

// Enclosable reports whether a Heartbeat may enclose a message of that kind.
func Enclosable(kind Kind) bool {
	return slices.Contains([]Kind{Report, Proposal, Votes, Window, Signature}, kind)
}

// A Heartbeat says where its sender is. Each operator sends one to each peer a
// few times a second. It shows that the sender is up and what the receiver has
// missed, and it is the answer to a peer that is recovering.
type Heartbeat struct {
	Stamp Stamp
	Echo  Stamp // of the receiver's latest Heartbeat: this one was made after it

	Clock time.Time
	Lag   time.Duration // that Heartbeat's Clock, less the sender's when it came

	Recovering bool
	// Backlog is the names that stand in the way of the receiver's front door, and
	// Capacity the names that the sender can validate in a period. With none, it takes nothing.
	Backlog, Capacity uint64
	Published         uint64     // how many windows it knows a quorum to have signed
	Height            uint64     // the first batch that it has not decided
	Signers           policy.Set // that it has on window Height-1
	Amendments        int        // how many records of the chain it has
	Tips              []Tip

	// Enclosed are messages that the receiver seems to lack. They travel inside,
	// so that whoever has the Heartbeat has them too. Marshal reads only Raw.
	Enclosed []*Message
}

// A Stamp tells one Heartbeat from all others of its sender.
type Stamp struct {
	Boot   uint64 // random at each start
	Serial uint64
}

// A Tip is the end of a lane, as far as the sender has it complete.
type Tip struct {
	Operator int
	Batch    uint64
	Name     mtc.Hash
}

func (s *Heartbeat) Marshal() []byte {
	var w wire.Writer
	for _, v := range []uint64{s.Stamp.Boot, s.Stamp.Serial, s.Echo.Boot, s.Echo.Serial, uint64(s.Clock.UnixMicro()), uint64(s.Lag)} {
		w.U64(v)
	}
	w.Bool(s.Recovering)
	w.U64(s.Backlog)
	w.U64(s.Capacity)
	w.U64(s.Published)
	w.U64(s.Height)
	w.U64(uint64(s.Signers))
	w.U8(s.Amendments)
	w.U32(len(s.Tips))
	for _, tip := range s.Tips {
		w.U8(tip.Operator)
		w.U64(tip.Batch)
		w.Hash(tip.Name)
	}
	w.U32(len(s.Enclosed))
	for _, m := range s.Enclosed {
		w.Bytes(m.Raw)
	}
	return w
}

func parseHeartbeat(p *policy.Policy, body []byte) (*Heartbeat, error) {
	r := wire.NewReader(body)
	s := &Heartbeat{
		Stamp: Stamp{r.U64(), r.U64()}, Echo: Stamp{r.U64(), r.U64()},
		Clock: time.UnixMicro(int64(r.U64())), Lag: time.Duration(r.U64()),
		Recovering: r.Bool(), Backlog: r.U64(), Capacity: r.U64(),
		Published: r.Batch(), Height: r.Batch(), Signers: policy.Set(r.U64()), Amendments: r.U8(),
	}
	s.Tips = make([]Tip, r.Count(4*p.Seats()))
	for i := range s.Tips {
		s.Tips[i] = Tip{r.Operator(p), r.Batch(), r.Hash()}
	}
	for range r.Count(MaxEnclosed) {
		raw := r.Bytes()
		if kind, _, _ := Split(raw); !Enclosable(kind) {
			return nil, fmt.Errorf("a heartbeat cannot enclose a message of kind %d", kind)
		}
		m, err := Parse(p, raw)
		if err != nil {
			return nil, err
		}
		s.Enclosed = append(s.Enclosed, m)
	}
	return s, r.Done()
}
