package slicer

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

// This is why a door's rejection holds only so far: see native.Status.
func TestOneDoorsRejectionDoesNotBindAnother(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors[4:] {
		a.refuses = request.Refusal(request.CAA, 0, "forbidden")
	}
	r := c.request()
	c.expect(c.op(1).submit(r), time.Second, Rejected)
	c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{} // the liars
	c.expect(c.op(2).submit(r), time.Minute, Complete)
}

func TestKnownBugAHopelessHeldRequestDelaysNewOnesAfterAnUpgrade(t *testing.T) {
	c, _ := upgraded(t, time.Second)
	id := c.op(1).submit(c.request())
	var failure error
	if c.wait(maxLull - time.Second); c.last(id).Stage < Included {
		failure = errors.New("all are up, and a good request has no entry")
	}
	knownbug.Shows(t, failure)
}
