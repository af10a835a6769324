package faulty

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An accomplice is the operator as its liar sees it: a [liar.Operator].
type accomplice struct {
	*faults
	ctx  context.Context
	link operator.Link
	door http.Handler
}

func (a *accomplice) Policy() *policy.Policy           { return a.newest() }
func (a *accomplice) Now() time.Time                   { return a.now() }
func (a *accomplice) After(d time.Duration, do func()) { time.AfterFunc(d, do) }
func (a *accomplice) Ask(to int, packet []byte)        { a.link.Send(to, peer.Native, packet) }

// Send also sees the proposals that the liar makes in its turn before its slicer can.
func (a *accomplice) Send(to int, raw []byte) {
	if c := liar.ProposalOf(a.newest(), a.self, raw); c != nil {
		members := a.newest().At(c.Batch).Operators
		if members[(c.Slice+uint64(c.Round))%uint64(len(members))].Number == a.self {
			a.noteProposal(c)
		}
	}
	a.link.Send(to, slicedriver.ClassOf(raw), raw)
}

func (a *accomplice) Submit(requests []*request.Request) {
	var submission api.Submission
	for _, r := range requests {
		submission.Requests = append(submission.Requests, r.Append(nil))
	}
	body, _ := json.Marshal(submission) // It has only bytes.
	call := httptest.NewRequestWithContext(a.ctx, http.MethodPost, api.PathRequests, bytes.NewReader(body))
	call.Header.Set("Content-Type", "application/json")
	go a.door.ServeHTTP(httptest.NewRecorder(), call)
}

// A lyingLink gives the slicer's messages to the liar.
type lyingLink struct {
	operator.Link
	liar *liar.Script
}

func (l lyingLink) Send(to int, class peer.Class, raw []byte) {
	if class == peer.Control || class == peer.Bulk {
		l.liar.Outgoing(to, raw)
	} else {
		l.Link.Send(to, class, raw)
	}
}

func (l lyingLink) SendLazy(to int, load func() []byte) {
	l.Link.SendLazy(to, func() []byte {
		if raw := load(); raw != nil {
			l.liar.Outgoing(to, raw)
		}
		return nil
	})
}
