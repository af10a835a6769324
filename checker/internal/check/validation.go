package check

import (
	"math"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

const (
	caaIdentity = "lantern.test"
	caaCritical = 0x80
)

func (c *checker) readShown(s *site, l *record.Line) {
	name := slices.Index(s.names, l.Name)
	if name < 0 || !c.policy.Everyone().Has(l.Operator) {
		c.Violate("record/inconsistent", "%v showed %q to operator %d", s, l.Name, l.Operator)
		return
	}
	if l.Behavior == "caa-forbid" || l.Behavior == "caa-critical" {
		s.forbidden |= format.SetOf(l.Operator)
	}
	if s.shown == nil {
		s.shown = make([]int64, len(s.names)*c.policy.Highest())
	}
	first := &s.shown[name*c.policy.Highest()+l.Operator-1]
	if at := l.Time.UnixNano(); s.isRight(l) && (*first == 0 || at < *first) {
		*first = at
	}
}

// isRight reports whether an answer is for the site's request. An ACME order may
// use any method, and may be in the log though it was never acknowledged.
func (s *site) isRight(l *record.Line) bool {
	order := s.lastOrder
	if s.hasID() {
		order = s.order
	} else if s.ordered.IsZero() { // the record is from before there were order lines
		return strings.HasSuffix(l.Answer, "."+s.thumbprint)
	}
	return (s.isACME() || l.Method == s.method) && l.Answer == format.Answer(l.Method, order, l.Name, s.thumbprint)
}

// readCAA applies RFC 8659 to a name's only record.
func (c *checker) readCAA(s *site, l *record.Line) {
	issuer, _, _ := strings.Cut(l.Value, ";")
	other := strings.TrimSpace(issuer) != caaIdentity
	var forbids bool
	switch strings.ToLower(l.Tag) {
	case "issue":
		forbids = other
	case "issuewild":
		forbids = other && slices.Contains(s.names, "*."+l.Name)
	case "iodef":
	default:
		forbids = l.Flag&caaCritical != 0
	}
	if forbids {
		s.forbidden |= format.SetOf(l.Operator)
	}
}

// checkValidation tests P1 against the site's own log. It asks more than five
// signers that were shown the right answer: every honest validator must have been.
func (c *checker) checkValidation(s *site) {
	for _, p := range s.logged {
		s.noteSigned(p, c.batches[p.batch].seen)
	}
	for p, signed := range s.signed {
		if unshown := p.validators &^ c.liars &^ c.validated(s, signed.Add(skew).UnixNano()); unshown != 0 {
			c.Violate("P1/unvalidated", "%v: batch %d names operators %v, which had not been shown every right answer, or which CAA forbade", s, p.batch, unshown)
			return
		}
	}
	if unshown := s.saidYes &^ c.liars &^ c.validated(s, math.MaxInt64); unshown != 0 {
		c.Violate("P1/unvalidated", "%v: a status has a yes from operators %v, which the site gave no grounds", s, unshown)
	}
	if s.expect == "rejected" && len(s.certified) > 0 {
		c.Violate("P1/wrongly-issued", "%v should have been rejected", s)
	}
}

// validated returns the operators that had grounds for a yes by the given time.
func (c *checker) validated(s *site, by int64) format.Set {
	if s.shown == nil {
		return 0
	}
	set := c.policy.Everyone() &^ s.forbidden
	for shown := range slices.Chunk(s.shown, c.policy.Highest()) {
		set &= shownBy(shown, by)
	}
	return set
}

// shownBy returns the operators that had one name's right answer by a time.
func shownBy(shown []int64, by int64) (set format.Set) {
	for i, at := range shown {
		if at != 0 && at <= by {
			set |= format.SetOf(i + 1)
		}
	}
	return set
}
