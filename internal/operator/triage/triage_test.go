package triage

import (
	"encoding/binary"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/request"
)

const open = 100

type history struct {
	*testing.T
	*Record
	serial uint64
}

func (h *history) request(from, account, name string, problem request.Problem, final bool) {
	var id request.ID
	h.serial++
	binary.BigEndian.PutUint64(id[4:], h.serial)
	h.Sent(id, source.Of(from+":1"))
	h.Note(open, id, []byte(account), []string{name}, request.Verdict{Problem: problem, Final: final})
}

func (h *history) expect(batch uint64, from, account, name string, want Grade) {
	h.Helper()
	if got := h.Grade(batch, source.Of(from+":1"), []byte(account), []string{"other.test", name}); got != want {
		h.Errorf("%s asking from %s for %s in batch %d has grade %d, want %d", account, from, name, batch, got, want)
	}
}

func TestAccounts(t *testing.T) {
	h := &history{T: t, Record: New()}
	for _, step := range []struct {
		problem request.Problem
		want    Grade
	}{
		{request.ServerInternal, Unknown}, {request.CAA, Failing}, {0, Passing},
		{request.CAA, Passing}, {request.CAA, Passing}, {request.CAA, Unknown}, {request.CAA, Failing},
	} {
		h.request("192.0.2.1", "alice", "a.test", step.problem, true)
		h.expect(open, "192.0.2.2", "alice", "b.test", step.want)
	}
	h.expect(open+span, "192.0.2.2", "alice", "b.test", Failing)
	h.expect(open+2*span, "192.0.2.2", "alice", "b.test", Unknown)
}

func TestOnlyANameThatDoesNotAnswerIsMarked(t *testing.T) {
	h := &history{T: t, Record: New()}
	h.request("192.0.2.1", "mallory", "live.test", request.Unauthorized, true)
	h.request("192.0.2.1", "mallory", "live.test", request.DNS, true)
	h.request("192.0.2.1", "mallory", "dead.test", request.Connection, false)
	h.expect(open, "192.0.2.2", "alice", "live.test", Unknown)
	h.expect(open, "192.0.2.2", "alice", "dead.test", Failing)
}

func TestFloodOfFreshAccountsMarksItsSourceAndEvictsNoGoodAccount(t *testing.T) {
	h := &history{T: t, Record: New()}
	h.request("192.0.2.1", "alice", "a.test", 0, false)
	for i := range uint64(200_000) {
		h.request("192.0.2.1", string(binary.BigEndian.AppendUint64(nil, i)), "junk.test", request.Unauthorized, true)
	}
	h.expect(open, "192.0.2.1", "alice", "a.test", Passing)
	h.expect(open, "192.0.2.1", "bob", "b.test", Failing)
	h.expect(open+2*span, "192.0.2.1", "bob", "b.test", Unknown)
}
