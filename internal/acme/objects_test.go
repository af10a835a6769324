package acme

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A client chooses what its order replaces.
func TestOrderIsWrittenAsEncodingJSONWouldReadIt(t *testing.T) {
	hold := request.Hold{Operator: 2, Batch: 4, Parcels: make([]mtc.Hash, 128), Signature: make([]byte, 64)}
	receipt := &request.HeldReceipt{Batch: 4, Digest: mtc.Hash{5}, Count: 3, Index: 1, Path: []mtc.Hash{{6}, {7}}, Holds: []request.Hold{hold, hold}}
	for _, replaces := range []string{"", "plain", `","status":"valid`, `\`, "\n", "é"} {
		o := &order.Order{Terms: order.Terms{Names: []string{"a.test", "b.test"}}, Receipt: receipt}
		written := (&orderObject{Order: o, replaces: replaces, status: statusInvalid, failure: malformed("%s", replaces), request: request.ID{1}}).write(nil)
		var got acmeclient.Order
		if err := json.Unmarshal(written, &got); err != nil || got.Status != statusInvalid || got.Replaces != replaces ||
			got.Error.Detail != replaces || got.Request != (request.ID{1}) || !reflect.DeepEqual(got.Receipt, receipt) {
			t.Errorf("%s is read as %+v, %v", written, got, err)
		}
	}
}
