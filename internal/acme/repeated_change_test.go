package acme

import (
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// A worker offers the call again, since the core that took it has gone.
func TestKnownBugAKeyChangeThatTookEffectGetsBadNonceFromTheNextCore(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		change := keyChange(a, newKey())
		signed := must(a.Sign(w.ctx, a.Directory.KeyChange, change))
		must(a.Send(w.ctx, http.MethodPost, a.Directory.KeyChange, signed))
		w.restartFrom(1, w.dirs[1])
		_, err := a.Send(w.ctx, http.MethodPost, a.Directory.KeyChange, signed)
		if err != nil {
			w.refused(err, 400, typeBadNonce)
		}
		must(a.Post(w.ctx, a.Directory.KeyChange, change, nil)) // as badNonce asks
		knownbug.Shows(w.t, err)
	})
}
