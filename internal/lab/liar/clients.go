package liar

import (
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// FalseAnswers answers a submission that will never be passed on. By turns it refuses for good, shows a slice
// with its own signature over and over, and shows one with its own signature under the others' names.
func (s *Script) FalseAnswers(turn int, encoded [][]byte) *api.StatusResponse {
	p, slice := s.operator.Policy(), s.falseSlice(turn%3 == 1)
	answer := &api.StatusResponse{Results: make([]api.StatusResult, len(encoded))}
	var packer api.Packer
	for i, b := range encoded {
		r, err := request.Parse(b)
		if err != nil || turn%3 == 0 || slice == nil {
			answer.Results[i].Problem = &api.Problem{Type: request.Malformed.String(), Detail: refusal().Detail}
			continue
		}
		entry := api.Entry{Batch: slice.Batch, Index: slice.Size - 1, Validators: p.Members()}
		answer.Results[i] = packer.Next(&api.Status{
			ID: r.ID(p), State: api.Included, Batch: &entry.Batch, Entries: []api.Entry{entry}, Inclusion: &api.Inclusion{Entry: entry, Slice: slice},
		}, nil)
	}
	return answer
}

// falseSlice returns the last head with one more entry, or nil if there is none.
func (s *Script) falseSlice(repeated bool) *window.SignedSlice {
	s.mu.Lock()
	last := s.head
	s.mu.Unlock()
	if last == nil {
		return nil
	}
	p, head := s.operator.Policy(), *last
	head.Size++
	own, ok := stage{s}.Cosign(&head)
	if !ok {
		return nil
	}
	signatures := slices.Repeat([]window.Signature{own}, p.Quorum)
	for i := range signatures {
		if !repeated {
			signatures[i].Operator = p.Operators[i].Number
		}
	}
	return &window.SignedSlice{Slice: &head, Signatures: signatures}
}

// FalseStatus says by turns that all operators have rejected a request, that it
// is included and will never be usable, and that some noise is its certificate.
func (s *Script) FalseStatus(turn int, id request.ID) *api.Status {
	batch, all := id.Batch(), s.operator.Policy().Members()
	status := &api.Status{ID: id, State: api.Included, Batch: &batch, Entries: []api.Entry{{Batch: batch, Validators: all}}}
	switch turn % 3 {
	case 0:
		status.State, status.Entries = api.Rejected, nil
		for operator := range all.All() {
			status.Verdicts = append(status.Verdicts, api.NewVerdict(operator, refusal(), nil))
		}
	case 1:
		status.MissingSigners, status.LastChancePassed = all, true
	default:
		status.Certificate = id[:]
	}
	return status
}
