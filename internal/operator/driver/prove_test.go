package driver

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

// A prover finds the proof bad of each request whose ID begins with 3.
type prover struct {
	Tools
	checked int
}

func (p *prover) Prove(requests []*request.Request, ids []request.ID) {
	for i, id := range ids {
		if p.checked++; id[0] == 3 {
			requests[i] = nil
		}
	}
}

func TestOnlyTheNamedProofsAreChecked(t *testing.T) {
	good, with := &request.Request{}, &prover{}
	task := &node.Prove{IDs: []request.ID{{0}, {1}, {2}, {3}}, Requests: []*request.Request{{}, good, {}, {}}, Only: []int{1, 3}}
	if err := Perform(task, with); err != nil || with.checked != 2 || !slices.Equal(task.Requests, []*request.Request{nil, good, nil, nil}) {
		t.Errorf("%d proofs were checked, and %v pass: %v", with.checked, task.Requests, err)
	}
}
