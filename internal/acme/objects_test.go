package acme

import (
	"encoding/json"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

// A client chooses what its order replaces.
func TestAClientsTextStaysTextInAnOrder(t *testing.T) {
	for _, replaces := range []string{"", "plain", `","status":"valid`, `\`, "\n", "é"} {
		answer := httptest.NewRecorder()
		response{body: &orderObject{
			Status: statusInvalid, Expires: timestamp(time.Now()), Replaces: replaces, Error: malformed("%s", replaces), Request: request.ID{1},
		}}.write(answer, envelope{}, "")
		written := answer.Body.Bytes()
		var got acmeclient.Order
		if err := json.Unmarshal(written, &got); err != nil || got.Status != statusInvalid || got.Replaces != replaces ||
			got.Error.Detail != replaces || got.Request != (request.ID{1}) {
			t.Errorf("%s is read as %+v, %v", written, got, err)
		}
	}
}
