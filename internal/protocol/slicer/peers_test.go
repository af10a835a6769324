package slicer

import (
	"testing"
	"time"
)

func TestAPeerIsUpOnlyIfTheLinksWorkBothWays(t *testing.T) {
	c := newCast(t, instant, 7)
	c.lose = dropping(set(1), set(2, 3, 4, 5, 6))
	c.wait(3 * time.Second)
	if s := c.op(1).summary(); s.Up != set(1, 7) || s.Peers[0].Up || !s.Peers[5].Up {
		t.Errorf("only operator 7 hears it, and it counts %v: %+v", s.Up, s.Peers)
	}
	c.lose = nil
	if c.wait(time.Second); c.op(1).summary().Up.Len() != 7 {
		t.Errorf("a second after the links are back it counts %v", c.op(1).summary().Up)
	}
}

func TestNobodyWaitsForAPeerThatHearsNothing(t *testing.T) {
	c := newCast(t, instant, 7)
	c.lose = dropping(set(1, 2, 3, 4, 5, 6, 7), set(6, 7))
	c.wait(3 * time.Second)
	for range 7 { // Each has its turn to lead.
		c.expect(c.op(1).submit(c.request()), 1500*time.Millisecond, Complete)
	}
}

func TestInAnIdleLogARebuiltOperatorIsForgetfulForTwoCloses(t *testing.T) {
	c := newCast(t, instant, 4)
	for range 3 { // The others then need no slice.
		c.op(1).issue()
	}
	c.op(4).restart(newDisk())
	for closes := 1; closes <= 3; closes++ {
		c.passClose()
		if c.wait(2 * time.Second); c.op(4).summary().Forgetful != (closes < 2) {
			t.Errorf("after %d closes, forgetful is %t", closes, closes >= 2)
		}
	}
}

func TestSignaturesStaySpreadWhileAPeerCatchesUp(t *testing.T) {
	c := newCast(t, instant, 4)
	c.op(4).crash()
	e := *c.op(1).issue().Entry
	c.lose = dropping(everyone, set(3))
	c.op(3).restart(newDisk())
	if c.wait(time.Second); !c.op(1).summary().Signatures.AreSpread(e, 0) {
		t.Error("the certificate is taken back")
	}
}
