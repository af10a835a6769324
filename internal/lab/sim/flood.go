package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// smallCap is the most that a run's capacity may be for liars to fill their lanes.
const smallCap = 100

// RunFloods is [Run] with liars that fill their lanes.
func RunFloods(seed uint64, trace io.Writer) Result {
	r := newRun(seed, trace)
	for r.drawPlan(); r.policy.Capacity > smallCap || r.liars == r.twins; r.drawPlan() {
		r.plan, r.agenda = plan{}, nil
	}
	r.flooding = flooding{map[mtc.Hash]junkParcel{}, map[*life]junkKept{}}
	return r.play(func() {
		r.splitTwins()
		r.planRequests()
		r.planFaults()
		for _, p := range r.processes {
			if p.liar != nil {
				p.liar.staller, p.liar.flooder = nil, &flooder{attacker: p.liar, tips: map[uint64]*lane.Record{}}
				p.liar.flooder.flood()
			}
		}
	})
}

// A flooder writes junk in place of its lane, up to the cap and far past it: parcels that are tiny,
// huge or repeated, copies of honest requests, and a verdict on each. It writes in lanes that have
// closed too, and dates parcels and requests as early as they can still count.
type flooder struct {
	*attacker
	tips   map[uint64]*lane.Record // by batch
	serial int
}

// A junkParcel says whose lane holds a flooder's parcel, and at what cost.
type junkParcel struct {
	lane junkLane
	cost int
}

type junkLane struct {
	liar  int
	batch uint64
}

// flooding is what the auditor knows of floods.
type flooding struct {
	junk map[mtc.Hash]junkParcel
	kept map[*life]junkKept
}

// junkKept is what one life has written of the junk.
type junkKept struct {
	names map[mtc.Hash]bool
	costs map[junkLane]int
}

func (f *flooder) flood() {
	r := f.run
	r.after(r.upTo(r.policy.Period/2), f.flood)
	batch := r.policy.OpenBatch(r.time())
	batch -= min(batch, pick[uint64](r, 0, 0, 1))
	for range pick(r, 1, 2, 12) {
		f.write(batch)
	}
}

func (f *flooder) write(batch uint64) {
	r, c := f.run, &lane.Record{Batch: batch, Checked: f.run.time().Unix()}
	if tip := f.tips[batch]; tip != nil {
		c.Seq, c.Parent = tip.Seq+1, tip.Name
	}
	var raws [][]byte
	for range 1 + r.rand.IntN(3) {
		m := f.parcel(batch)
		parcel := m.Body.(*message.Unpacked).Parcel
		r.junk[parcel.Name], raws = junkParcel{junkLane{f.number, batch}, parcel.Cost}, append(raws, m.Raw)
		c.Holds = append(c.Holds, slices.Repeat([]lane.ParcelRef{parcel.Ref()}, pick(r, 1, 1, 1, 2))...)
		for _, id := range parcel.IDs {
			if f.serial++; r.oneIn(8) {
				c.Yes = append(c.Yes, id)
			} else {
				c.No = append(c.No, lane.Refusal{ID: id, Verdict: request.Refusal(request.DNS, 0, fmt.Sprintf("%0100d", f.serial))})
			}
		}
	}
	f.broadcast(c, r.everyone)
	f.tips[batch] = c
	r.after(pick(r, 20*time.Millisecond, 200*time.Millisecond), func() {
		for peer := range pick(r, r.everyone, r.everyone, r.subset()).All() {
			for _, raw := range raws {
				f.transmit(peer, raw)
			}
		}
	})
}

// parcel makes one that a lane of the batch may hold. It names another sender, so it is no offer.
func (f *flooder) parcel(batch uint64) *message.Message {
	r := f.run
	requests := make([]*request.Request, pick(r, 1, 1, 3, 10))
	for i := range requests {
		f.serial++
		q := r.newRequest(fmt.Sprintf("junk%dx%d.test", f.number, f.serial))
		q.Batch -= min(q.Batch, pick(r, 0, 0, r.policy.Lifetime-1))
		switch {
		case i > 0 && r.oneIn(10):
			q = requests[0]
		case len(r.sites) > 0 && r.oneIn(10):
			q = pick(r, r.sites...).Request
		case r.oneIn(20):
			for n := range 20 {
				q.Names = append(q.Names, fmt.Sprintf("n%02d.%s.test", n, strings.Repeat("a", 60)))
			}
			fallthrough
		default:
			q.Proof = []byte{0}
		}
		requests[i] = q
	}
	body, _ := lane.Pack(f.number%r.policy.Seats()+1, batch-min(batch, pick[uint64](r, 0, 1)), time.UnixMicro(int64(f.serial)), requests)
	m, err := message.Parse(r.newest, message.Join(message.Parcel, body))
	if err != nil {
		panic(err)
	}
	return m
}

// auditJunk checks what an honest operator writes for a liar's lane: its cap, and one chain more.
func (l *life) auditJunk(name mtc.Hash) {
	r, kept := l.run, l.run.kept[l]
	junk, ok := r.junk[name]
	if !ok || !l.honest() || kept.names[name] {
		return
	}
	if kept.names == nil {
		kept = junkKept{map[mtc.Hash]bool{}, map[junkLane]int{}}
		r.kept[l] = kept
	}
	kept.names[name], kept.costs[junk.lane] = true, kept.costs[junk.lane]+junk.cost
	r.Counts["junk parcels written"]++
	if cost := kept.costs[junk.lane]; cost > 2*int(r.policy.Capacity) {
		r.violate("cap", "operator %d has written parcels that cost %d for lane %+v", l.number, cost, junk.lane)
	}
}

// whole returns a list with what its operator has left on the disk, where it must be.
func (l *life) whole(list *tally.List) *tally.List {
	whole := &tally.List{Header: list.Header, Pages: slices.Clone(list.Pages)}
	for i, page := range list.Pages {
		if page.Body != nil {
			continue
		}
		l.run.Counts["abridged pages read back"]++
		raw, err := l.wal.Read(page.Name)
		if errors.Is(err, wal.ErrNotFound) {
			l.run.violate("P4 reasons", "operator %d has page %d of list %d neither in memory nor on disk", l.number, i, list.Batch)
		}
		if m, err := message.Parse(l.run.newest, raw); err == nil { // If not, the run has damaged it.
			whole.Pages[i] = m.Body.(*tally.Page)
		}
	}
	return whole
}
