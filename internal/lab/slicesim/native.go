package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// This is what package desk does for the real machine of package native. Only the validator is made up.

// giveUpAfter is how long a validator goes on trying a site that times out.
const giveUpAfter = 20 * time.Second

// isNative reports whether a request takes the native path.
func (s *site) isNative() bool { return !s.isOrder() && !s.held && s.word == nil }

// atDesk gives the native machine an event, and does what follows.
func (l *life) atDesk(event func()) {
	m := l.native
	m.World = native.World{Policy: l.summary.Policy, Batch: l.summary.Batch, Up: l.summary.Up, Able: l.summary.Able()}
	m.Advance(l.run.now)
	event()
	ready := m.Ready()
	for _, packet := range ready.Packets {
		l.run.transmit(l.process, packet.To, message.Join(nativeKind, packet.Data))
	}
	for _, news := range m.News() {
		l.takeNews(news)
	}
	for _, c := range ready.Checks {
		l.check(l.run.byID[c.ID], func(v request.Verdict) { l.atDesk(func() { m.Checked(c, v) }) })
	}
}

func (l *life) receiveNative(from int, packet []byte) {
	messages, err := native.Parse(l.summary.Policy, packet)
	if err != nil {
		l.run.violate("bad message", "from operator %d: %v", from, err)
	}
	for _, m := range messages {
		l.atDesk(func() { l.native.Receive(from, m) })
	}
}

// check is the validator.
func (l *life) check(s *site, say func(request.Verdict)) {
	l.visitSite(s, say, func() {
		l.run.tracef("%d passes %v", l.number, s)
		l.pass(s, l.clock().Unix())
		say(request.Verdict{Checked: l.clock().Unix()})
	})
}

// visitSite calls read if the site answers this operator as it should.
func (l *life) visitSite(s *site, say func(request.Verdict), read func()) {
	r := l.run
	switch {
	case l.liar != nil && l.liar.claimsPasses:
		say(request.Verdict{Checked: l.clock().Unix()})
	case s.refuses.Has(l.number), l.liar != nil && l.liar.Tricks&liar.NoToAll != 0:
		say(request.Refusal(request.Unauthorized, 0, "404"))
	case !s.answers.Has(l.number):
		say(request.Verdict{Problem: request.Connection, Detail: "timeout"})
		l.after(giveUpAfter, func() { say(request.Refusal(request.Connection, 0, "timeout")) })
	case s.slow.Has(l.number) && r.now < s.slowUntil:
		l.after(s.slowUntil-r.now, func() { l.visitSite(s, say, read) })
	default:
		read()
	}
}

// resend is one call of a native owner.
func (l *life) resend(u *pursuit) {
	if l.atDesk(func() {}); u.done {
		return
	}
	s := u.site
	entries, granted, _ := origins{&job{life: l}}.Find(s.id)
	expired := l.summary.Batch > l.run.lastBatch(s)
	if passers := l.passed[s.id]; passers != 0 || entries != nil || granted || expired { // The log answers for the last three.
		l.give(u, passers)
	}
	if !expired {
		l.atDesk(func() { l.native.Open(s.id, s.Request) })
	}
}

func (l *life) takeNews(news native.News) {
	u := l.pursuits[news.ID]
	switch news.Event {
	case native.Passed:
		if l.passed[news.ID] = news.Passers; !u.done {
			l.give(u, news.Passers)
		}
	case native.Settled:
		delete(l.passed, news.ID)
	case native.Rejected, native.Abandoned:
		l.run.tracef("%d gives %v up", l.number, u.site)
		delete(l.passed, news.ID)
		l.post(func() { l.machine.Withdraw(news.ID) })
		if u.life = nil; news.Event == native.Rejected && !u.done {
			l.run.count("requests rejected before any parcel")
			u.byNoes = true
			l.conclude(u, slicer.Answer{ID: news.ID, Stage: slicer.Rejected, Reasons: l.reasons(news.ID, news.Passers)})
		}
	}
}

// reasons returns who has said no in the status of a rejected request.
func (l *life) reasons(id request.ID, passers policy.Set) (reasons []slicer.Reason) {
	for _, v := range l.native.Status(id).Verdicts {
		if !passers.Has(v.Operator) {
			reasons = append(reasons, slicer.Reason{Operator: v.Operator, Verdict: request.Verdict{Final: v.Problem != request.ServerInternal}})
		}
	}
	return reasons
}

// solicit has every operator check a site at once, for a lying door.
func (a *traitor) solicit(s *site) {
	if !s.isNative() {
		if s.order.placed == nil && s.word == nil { // Only its own door may ask about an order.
			a.run.visit(s)
		}
		return
	}
	for _, p := range a.run.processes {
		if l := p.life; l != nil && a.run.now >= p.pausedUntil && p.number != a.number {
			l.receiveNative(a.number, native.Marshal(native.Ask{ID: s.id, Request: s.Request}))
		}
	}
}
