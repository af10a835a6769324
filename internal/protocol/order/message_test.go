package order

import (
	"bytes"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func FuzzParse(f *testing.F) {
	terms := Terms{Batch: 1, Account: []byte{2}, Salt: []byte{3}, Names: []string{"a.test"}}
	var all wire.Writer
	for _, m := range []Message{
		Ask{Terms: terms, Method: request.DNS01}, Answer{Tried: true, Verdict: request.Refusal(request.DNS, 0, "no")},
		Ask{Order: mtc.Hash{1}, Name: 7, Method: request.DNS01}, Mark{1}, Marked{2}, Postponed{AuthzID{mtc.Hash{1}, 7}}, Seek{Number: 4, Order: mtc.Hash{1}}, Found{4, mtc.Hash{1}, terms, Binding{mtc.Hash{2}, 3, true}},
		Announce{Commit{1, 2, 3, []byte{4}}, 6}, Stored{3, 6, 7}, Recall{5}, Recalled{5, []Commit{{Door: 1}}},
	} {
		m.Write(&all)
		f.Add([]byte(all))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		messages, err := Parse(packet)
		var again wire.Writer
		for _, m := range messages {
			m.Write(&again)
		}
		if err == nil && string(again) != string(packet) {
			t.Errorf("%x is read as %+v", packet, messages)
		}
	})
}

func FuzzUnmarshal(f *testing.F) {
	no := request.Refusal(request.DNS, 0, "no")
	f.Add((&Order{
		Terms: Terms{Names: []string{"a.test"}}, Results: []Result{{true, request.DNS01, request.Verdict{Checked: 7}, true}},
		Authzs: []Authz{{State: Invalid, Results: []OperatorResult{{Operator: 1, Verdict: no}}}}, Owner: "owner",
	}).Append(nil, nil))
	f.Fuzz(func(t *testing.T, stored []byte) {
		o, err := Unmarshal(mtc.Hash{}, stored)
		if err != nil {
			return
		}
		whole := o.Append(nil, nil)
		if again, err := Unmarshal(mtc.Hash{}, whole, o.Append(nil, o)); err != nil || !bytes.Equal(again.Append(nil, nil), whole) {
			t.Errorf("%+v is stored as %+v, %v", o, again, err)
		}
	})
}

func TestARevokedOrderStaysAsAnEarlierReleaseEndedIt(t *testing.T) {
	whole := (&Order{Terms: Terms{Names: []string{"a.test"}}, Results: make([]Result, 1), KeyHash: mtc.Hash{1}}).Append(nil, nil)
	for vote, want := range map[byte]Status{1: StatusInvalid, 2: StatusValid, 3: StatusValid} {
		o, err := Unmarshal(mtc.Hash{}, whole, []byte{version, partBarred, partServed, partVote, vote})
		if err != nil || o.Status(View{Logged: LoggedCompact}) != want {
			t.Errorf("with vote %d it is read as %+v, %v", vote, o, err)
		}
	}
}
