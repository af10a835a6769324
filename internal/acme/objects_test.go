package acme

import (
	"encoding/json"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// A client chooses what its order replaces.
func TestOrderIsWrittenAsEncodingJSONWouldReadIt(t *testing.T) {
	for _, replaces := range []string{"", "plain", `","status":"valid`, `\`, "\n", "é"} {
		o := &order.Order{Terms: order.Terms{Names: []string{"a.test", "b.test"}}}
		written := (&orderObject{Order: o, replaces: replaces, status: statusInvalid, failure: malformed("%s", replaces), request: request.ID{1}}).write(nil)
		var got acmeclient.Order
		if err := json.Unmarshal(written, &got); err != nil || got.Status != statusInvalid || got.Replaces != replaces ||
			got.Error.Detail != replaces || got.Request != (request.ID{1}) {
			t.Errorf("%s is read as %+v, %v", written, got, err)
		}
	}
}
