package liar

import (
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// FalseReceipts answers a submission that will never be passed on. By turns it
// refuses for good, gives receipts with its own hold over and over, and gives
// receipts with its own signature under the others' names.
func (l *Liar) FalseReceipts(turn int, encoded [][]byte) *api.SubmitResponse {
	answer := &api.SubmitResponse{Results: make([]api.SubmitResult, len(encoded))}
	for i, b := range encoded {
		r, err := request.Parse(b)
		if err != nil || turn%3 == 0 {
			answer.Results[i].Problem = &api.Problem{Type: request.Malformed.String(), Detail: refusal().Detail}
			continue
		}
		answer.Results[i].ID = r.ID(l.policy)
		answer.SetReceipt(i, l.falseReceipt(r, turn%3 == 1))
	}
	return answer
}

func (l *Liar) falseReceipt(r *request.Request, repeated bool) *request.HeldReceipt {
	body, _ := lane.Pack(l.self, r.Batch, time.Unix(0, 0), []*request.Request{r})
	receipt := &request.HeldReceipt{Batch: r.Batch, Count: 1}
	parcel, _, err := lane.ParseParcel(l.policy, body)
	if err != nil {
		return receipt
	}
	receipt.Digest = parcel.Digest
	hold := request.Hold{Operator: l.self, Batch: r.Batch, Parcels: []mtc.Hash{parcel.Name}}
	hold.Signature = l.sign(hold.Message(l.policy))
	for _, o := range l.policy.Operators[:l.policy.Quorum] {
		if !repeated {
			hold.Operator = o.Number
		}
		receipt.Holds = append(receipt.Holds, hold)
	}
	return receipt
}

// FalseStatus says by turns that all operators have rejected a request, that it
// is included and will never be usable, and that some noise is its certificate.
func (l *Liar) FalseStatus(turn int, id request.ID) *api.Status {
	batch, all := id.Batch(), l.policy.Members()
	s := &api.Status{ID: id, State: api.Included, Batch: &batch, Entries: []api.Entry{{Batch: batch, Validators: all}}}
	switch turn % 3 {
	case 0:
		s.State, s.Entries = api.Rejected, nil
		for operator := range all.All() {
			s.Verdicts = append(s.Verdicts, api.NewVerdict(operator, refusal(), nil))
		}
	case 1:
		s.MissingSigners, s.LastChancePassed = all, true
	default:
		s.Certificate = id[:]
	}
	return s
}
