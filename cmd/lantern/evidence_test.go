package main

import (
	"crypto/ed25519"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

func TestEvidenceGoesByTheKeysOfItsBatch(t *testing.T) {
	l := overdue(t)
	l.Amend(policytest.Rotate(4))
	p := l.Policy()
	for generation, file := range []string{"retired", "current"} {
		var votes [2][]byte
		for i := range votes {
			vote := agree.Vote{Operator: 4, Batch: p.First(), Step: agree.Precommit, Value: agree.Value{Cut: mtc.Hash{1}, Window: mtc.Hash{byte(1 + i)}}}
			vote.Signature = ed25519.Sign(policytest.Keys(4, generation).Peer.(ed25519.PrivateKey), vote.Message(p))
			votes[i] = message.Join(message.Votes, agree.Votes{&vote}.Marshal())
		}
		saveFiles(t, map[string][]byte{file: evidence.New(votes[0], votes[1])})
	}
	expectRun(t, "evidence --policy policy.toml current", true, "operator 4 signed conflicting votes")
	expectRun(t, "evidence --policy policy.toml retired", false, "operator 4 has not signed its vote")
	expectRun(t, "evidence --policy policy.toml --offline retired", true, "after 0 amendments")
}
