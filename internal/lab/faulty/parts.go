package faulty

import (
	"bytes"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A validator may be slow, or may not check at all.
type validator struct {
	operator.Validator
	*faults
}

func (v validator) Submit(job validate.Job) {
	if v.liar != nil {
		if verdict, lying, silent := v.liar.Verdict(job.Request); lying {
			if !silent {
				job.Done(verdict)
			}
			return
		}
	}
	if delay := v.settings().ValidationDelay; delay > 0 {
		time.AfterFunc(delay, func() { v.Validator.Submit(job) })
		return
	}
	v.Validator.Submit(job)
}

// challenges is to an ACME order's challenges what validator is to requests.
type challenges struct {
	runner.Validator
	*faults
}

func (v challenges) SubmitChallenge(c validate.Challenge) {
	if v.liar != nil {
		if verdict, lying, silent := v.liar.Verdict(&request.Request{Batch: c.Batch, Names: []string{c.Name}}); lying {
			if !silent {
				c.Done(verdict)
			}
			return
		}
	}
	delay := v.settings().ValidationDelay
	c.Deadline = c.Deadline.Add(delay)
	time.AfterFunc(delay, func() { v.Validator.SubmitChallenge(c) })
}

// A publicLog has the last two steps.
type publicLog struct {
	operator.Log
	*faults
}

func (l publicLog) Publish(w *window.Signed) error {
	l.take(scenario.Publishing, w.Number)
	if err := l.Log.Publish(w); err != nil {
		return err
	}
	l.take(scenario.Published, w.Number)
	return nil
}

// A lyingLink sends what the liar makes of each message.
type lyingLink struct {
	operator.Link
	*faults
}

func (l *lyingLink) Send(to int, class peer.Class, raw []byte) {
	for _, p := range l.liar.Outgoing(l.now(), to, raw) {
		if bytes.Equal(p.Raw, raw) {
			l.post(p, class)
		} else {
			l.post(p, driver.ClassOf(p.Raw))
		}
	}
}

// SendLazy stays lazy if the message goes out as it is.
func (l *lyingLink) SendLazy(to int, load func() []byte) {
	l.Link.SendLazy(to, func() (unchanged []byte) {
		raw := load()
		for _, p := range l.liar.Outgoing(l.now(), to, raw) {
			if p.To == to && p.After == 0 && bytes.Equal(p.Raw, raw) {
				unchanged = raw
			} else {
				l.post(p, peer.Bulk)
			}
		}
		return unchanged
	})
}

func (l *lyingLink) post(p liar.Packet, class peer.Class) {
	if p.After == 0 {
		l.Link.Send(p.To, class, p.Raw)
		return
	}
	time.AfterFunc(p.After, func() { l.Link.Send(p.To, class, p.Raw) })
}

// A lyingInbox lets the liar answer peers behind the operator's back.
type lyingInbox struct {
	peer.Handler
	link *lyingLink
}

func (in lyingInbox) Receive(from int, raw []byte) {
	for _, p := range in.link.liar.Incoming(in.link.now(), from, raw) {
		in.link.post(p, driver.ClassOf(p.Raw))
	}
	if !in.link.liar.IsBackwash(raw) {
		in.Handler.Receive(from, raw)
	}
}
