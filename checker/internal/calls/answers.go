package calls

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// news is how long a door may take to hear that a peer has halted or resumed.
	news = 2 * time.Second
	// notice is how long a stopping door gives the DNS. It does not wait for orders that begin later.
	notice = 10 * time.Second
	// repeatable is how long a door knows a deactivation or a revocation that is sent again.
	repeatable = 3 * time.Minute
)

var sudden = []string{Kill, Pause, OldDisk, EmptyDisk}

// checkRepeats tests calls with the same bytes: once one has succeeded, the others get what it got.
func (c *checker) checkRepeats(calls []*Line) {
	done := first(calls, (*Line).OK)
	c.answered[calls[0].Message] = slices.ContainsFunc(calls, (*Line).tookEffect)
	for _, l := range calls {
		if done == nil || !l.Started.After(done.Time) || l.Status == 0 || l.Status/100 == 3 || l.Status/100 == 5 {
			continue
		}
		c.Count("repeated calls", 1)
		sameProcess := l.Door == done.Door && !c.struck(done.Started, l.Time, Start).Has(l.Door)
		var wrong bool
		switch l.Op {
		case NewAccount:
			wrong = !l.OK() || lastPart(l.Location) != lastPart(done.Location)
		case NewOrder:
			wrong = sameProcess && (!l.OK() || l.Location != done.Location)
		case Deactivate, Revoke:
			wrong = !l.OK() && (sameProcess && l.Time.Sub(done.Started) < repeatable ||
				l.Status != http.StatusUnauthorized && l.Problem != "alreadyRevoked")
		case KeyChange:
			wrong = !l.OK()
		default:
			wrong = !l.OK() && !c.struck(done.Started, l.Time, OldDisk, EmptyDisk).Has(l.Door)
		}
		if wrong {
			c.Violate("call/repeat-differs", "%v, after %v", l, done)
		}
	}
}

func lastPart(url string) string { return url[strings.LastIndexByte(url, '/')+1:] }

// checkAnswer tests that a refusal has a reason, that the reason is true, and that a client's call is refused only for a cause.
func (c *checker) checkAnswer(l *Line) {
	c.Count("calls", 1)
	if l.Status >= 400 && (l.Problem == "" || l.Detail == "") {
		c.Violate("call/no-reason", "%v", l)
	}
	if l.Status == http.StatusServiceUnavailable || l.Status == http.StatusTooManyRequests {
		c.Count("refusals for the time being", 1)
		if seconds, err := strconv.Atoi(l.RetryAfter); err != nil || seconds < 1 {
			c.Violate("call/no-retry-after", "%v", l)
		}
	}
	// An operator that stops may answer so, to have the call sent again.
	if l.Problem == "badNonce" && !c.struck(l.Started, l.Time, Stop).Has(l.Door) {
		c.Violate("call/bad-nonce", "%v", l)
	}
	if strings.Contains(l.Detail, "is stopping") && !c.struck(l.Started, l.Time, Stop).Has(l.Door) {
		c.Violate("call/false-reason", "%v, though it was not stopping", l)
	}
	surely, perhaps := c.halted(l.Started.Add(-news), l.Time)
	if strings.Contains(l.Detail, "issuance is halted") {
		c.Count("refusals for a halt", 1)
		if !c.blocks(perhaps) {
			c.Violate("call/false-reason", "%v, while %v had halted", l, perhaps)
		}
	}
	if l.Op == NewOrder && l.OK() && c.blocks(surely) && c.struck(l.Started.Add(-news), l.Time, sudden...) == 0 {
		c.Violate("halt/order-taken", "%v, while %v had halted", l, surely)
	}
	if !l.Due {
		return
	}
	c.Count("calls that a client needed", 1)
	if l.Status == 0 || l.Status >= 400 && l.Problem != "badNonce" || l.State == "invalid" {
		if cause := c.cause(l); cause != "" {
			c.Count("of those, failed: "+cause, 1)
		} else {
			c.Violate("call/failed", "%v", l)
		}
	}
}

// countRefusals tells how good Retry-After is in an overload, when an owner comes back just as it says.
func (c *checker) countRefusals(calls []*Line) {
	refusals := 0
	for _, l := range calls {
		if l.Due && (l.Op == NewAccount || l.Op == NewOrder) && l.Status == http.StatusServiceUnavailable && c.struck(l.Started, l.Time, Overload) != 0 {
			refusals++
		}
	}
	c.Count("owners refused in an overload", min(refusals, 1))
	c.Count("owners refused again after Retry-After", min(refusals/2, 1))
}

// cause returns the documented limit that a failed call met, if any.
func (c *checker) cause(l *Line) string {
	began := l.Started
	if l.Order != "" {
		began = first(c.byType[Call], func(o *Line) bool { return o.Order == l.Order }).Started
	}
	_, halted := c.halted(began.Add(-news), l.Time)
	issuing := l.Op == NewOrder || l.Op == Finalize || l.Op == Order
	switch {
	case c.struck(began, l.Time, sudden...).Has(l.Door):
		return "its door died or hung"
	case l.Order != "" && l.Status == 0 && first(c.byType[Fault], func(f *Line) bool {
		return f.Op == Stop && f.Door == l.Door && began.After(f.Started.Add(notice)) && began.Before(f.Time)
	}) != nil:
		return "its order began after a stopping door's notice"
	case l.Op == Revoke && l.tookEffect() && first(c.byType[Call], func(o *Line) bool {
		return o.Message == l.Message && o.Status == http.StatusServiceUnavailable && o.Time.Before(l.Started)
	}) != nil:
		return "a revocation that got 503 had taken effect"
	case issuing && c.blocks(halted) && strings.Contains(l.Detail, "halt"):
		return "three had halted"
	case l.Status == http.StatusServiceUnavailable && c.blocks(c.struck(l.Started, l.Time, slices.Concat(sudden, []string{Down})...)):
		return "three were down"
	case l.TurnedAway() && c.struck(l.Started, l.Time, Overload) != 0 && c.answered[l.Message]:
		return "overload, and it succeeded when sent again"
	}
	return ""
}
