package order

import (
	"encoding/json"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// MarshalReleased returns the order as the second release stored it, which every later one
// reads too. That form has no place for Unsent or Abandoned. An order that was abandoned
// before it was finalized stays invalid by its first authorization.
func (o *Order) MarshalReleased() []byte {
	w := wire.Writer{2}
	o.write(&w)
	for _, result := range o.Results {
		w.Bool(result.Tried)
		writeVerdict(&w, result.Verdict)
	}
	w.U32(len(o.Authzs))
	for i, a := range o.Authzs {
		if i == 0 && o.Abandoned != "" && !o.IsFinalized() {
			a.State = Deactivated
		}
		w.U8(int(a.State))
		w.U8(int(a.Method))
		w.Time(a.At)
		w.Bytes(nil) // the first release's copy of the client's request
		w.Bytes(a.Problem)
	}
	w.Bytes(o.Passes)
	w.U64(uint64(o.Failed))
	w.U64(uint64(o.Missed))
	writeString(&w, o.Replaces)
	w.Hash(o.KeyHash)
	w.U64(o.Due)
	var receipt []byte
	if o.Receipt != nil {
		receipt, _ = json.Marshal(o.Receipt) // It has only numbers and bytes.
	}
	w.Bytes(receipt)
	writeString(&w, o.Owner)
	w.Hash(o.Reserved)
	for _, result := range o.Results {
		w.U8(int(result.Method))
		w.Time(result.Verdict.Checked)
	}
	for _, a := range o.Authzs {
		w.U8(len(a.Results))
		for _, result := range a.Results {
			w.U8(result.Operator)
			writeVerdict(&w, result.Verdict)
		}
	}
	return w
}
