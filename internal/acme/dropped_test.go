package acme

import (
	"encoding/base64"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// A door that drops the revocation can give the same answer.
func TestKnownBugARevocationsAnswerProvesNothing(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		der := must(a.Collect(w.ctx, w.finalized(a, "a.test")))[0]
		answer := must(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(der)}, nil))
		var failure error
		if len(answer.Body) == 0 {
			failure = errors.New("it is empty, and no other operator has signed it")
		}
		knownbug.Shows(w.t, failure)
	})
}
