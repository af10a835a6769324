package tally_test

import (
	"sync/atomic"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A liar's copies sort first, and take a request from each of two parcels in turn. Every third is a revocation.
func TestAShelvedParcelIsNotReadForEachRequest(t *testing.T) {
	p := newScript().Policy
	var woven []*request.Request
	var halves [2][]*request.Request
	for i := range 60 {
		r := lanetest.Request(0, i)
		if i%3 == 0 {
			r = &request.Request{Method: request.Approval, Revocation: &request.Revocation{List: indexes(uint64(i))}}
		}
		woven, halves[i%2] = append(woven, r), append(halves[i%2], r)
	}
	pool, bodies := lane.NewPool(p, func(request.ID) bool { return false }), map[*lane.Parcel][]byte{}
	var holds []lane.ParcelRef
	for stamp, list := range [][]*request.Request{woven, halves[0], halves[1]} {
		body := lanetest.Parcel(0, stamp, list...)
		parcel := lanetest.Parse(p, body)
		pool.AddParcel(parcel)
		bodies[parcel], holds = body, append(holds, parcel.Ref())
	}
	var reads atomic.Int32
	in := &tally.Input{Policy: p, Format: window.Format2, Reload: func(shelved *lane.Parcel) *lane.Contents {
		reads.Add(1)
		return lanetest.Parse(p, bodies[shelved]).Contents()
	}}
	for operator := range p.Members().All() {
		c := lane.Record{Operator: operator, Holds: holds[1:], Yes: pool.Parcel(holds[0].Name).IDs}
		if operator == 7 {
			c.Holds = holds
		}
		in.Tips = append(in.Tips, pool.AddRecord(lanetest.Record(p, nil, c))...)
	}
	in.Tallied = pool.Tallied()
	whole := tally.Run(in, new(tally.Cache))
	for parcel := range bodies {
		parcel.Shelve()
	}
	in.Tallied = pool.Tallied()
	if tally.Run(in, new(tally.Cache)).Window.Hash() != whole.Window.Hash() {
		t.Error("shelving changes the window")
	}
	if reads.Load() != 4 {
		t.Errorf("two parcels were read %d times; want each once for its entries, and once for its revocations", reads.Load())
	}
}
