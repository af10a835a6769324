package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

func TestAPeerThatNeverAnswersDoesNotHoldUpARefusal(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors[:4] {
		a.refuses = request.Refusal(request.BadPublicKey, 0, "revoked")
	}
	c.op(7).stalls = is[*Examine]
	c.expect(c.op(1).submit(c.request()), firstWait+time.Second, Rejected)
}
