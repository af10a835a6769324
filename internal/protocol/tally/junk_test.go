package tally_test

import (
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Two full lanes of junk make a list 0.9 GB, and it is whole in memory until it is published.
// The holder is among the cut's reporters, as the one honest holder of a receipt would be.
func TestJunkThatOnlyALiarHoldsTakesNoRoomInAList(t *testing.T) {
	p := newScript().Policy
	pool := lane.NewPool(p, func(request.ID) bool { return false })
	junk := lanetest.Parse(p, lanetest.Parcel(0, 0, lanetest.Request(0, 0)))
	pool.AddParcel(junk)
	tips := pool.AddRecord(lanetest.Record(p, nil, lane.Record{Operator: 7, Holds: []lane.ParcelRef{junk.Ref()}}))
	result := tally.Run(&tally.Input{Policy: p, Format: window.Format2, Reporters: 0b11111000, Tips: tips, Tallied: pool.Tallied()}, new(tally.Cache))
	var failure error
	if o, listed := result.Outcomes.Find(junk.IDs[0]); listed {
		failure = fmt.Errorf("a request with one holder and no verdict has a line, in state %v", o.State)
	}
	knownbug.Shows(t, failure)
}
