package message

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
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
	// Backlog and Capacity say how much room the sender has: see Room.
	Backlog, Capacity uint64
	Published         uint64     // how many windows it knows a quorum to have signed
	Height            uint64     // the first batch that it has not decided
	Signers           policy.Set // that it has on window Height-1
	Amendments        int        // how many records of the chain it has
	Tips              []Tip

	// Enclosed are messages that the receiver seems to lack. They travel inside,
	// so that whoever has the Heartbeat has them too. Marshal reads only Raw.
	Enclosed []*Message

	// Challenges is the sender's room for ACME challenges, Fit the names for which it has sockets, and Disk the
	// bytes that are left of the receiver's share of its disk. DiskFails says that it can say yes to no certificate just now.
	// These are sent only if Long is set, which needs a receiver that ReadsLong.
	Challenges uint32
	Fit        line.ByStanding
	Disk       int64
	DiskFails  bool
	Long       bool
}

// Room returns how many more names the sender would hold for the receiver's front door.
// Earlier releases send the names that they can validate in a period and the names that
// wait, and hold up to half of the first.
func (s *Heartbeat) Room() int {
	return int(min(s.Capacity/2-min(s.Capacity/2, s.Backlog), math.MaxInt32))
}

// SetRoom says what Room returns, in terms that earlier releases read too.
func (s *Heartbeat) SetRoom(names int) { s.Backlog, s.Capacity = 0, 2*uint64(max(names, 0)) }

// A Stamp tells one Heartbeat from all others of its sender.
type Stamp struct {
	Boot   uint64 // random at each start
	Serial uint64
}

// NewBoot makes a Boot of a random number. It is even, and those of earlier releases are odd.
func NewBoot(random uint64) uint64 { return random&^1 | 2 }

// ReadsLong reports whether the stamp's sender takes a Heartbeat that has Long set.
func (s Stamp) ReadsLong() bool { return s.Boot != 0 && s.Boot%2 == 0 }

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
	if s.Long {
		w.U32(int(s.Challenges))
		w.U64(uint64(s.Disk))
		w.Bool(s.DiskFails)
		for _, names := range s.Fit {
			w.U32(names)
		}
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
	if s.Long = r.More(); s.Long {
		s.Challenges, s.Disk, s.DiskFails = uint32(r.U32()), int64(r.U64()), r.Bool()
		for standing := range s.Fit {
			s.Fit[standing] = r.U32()
		}
	}
	return s, r.Done()
}
