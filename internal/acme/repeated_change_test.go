package acme

import (
	"net/http"
	"strings"
	"testing"
)

// A worker offers the call again, since the core that took it has gone.
func TestAKeyChangeThatTookEffectGets200FromTheNextCore(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.ok(w.setContacts(a, "mailto:a@a.test"))
		signed, unused := must(a.Sign(w.ctx, a.Directory.KeyChange, keyChange(a, newKey()))), w.owner()
		spent := must(unused.Sign(w.ctx, a.Directory.KeyChange, keyChange(unused, a.Key)))
		w.refused(errorOf(a.Send(w.ctx, http.MethodPost, a.Directory.KeyChange, spent)), 409, typeMalformed)
		must(a.Send(w.ctx, http.MethodPost, a.Directory.KeyChange, signed))
		w.restartFrom(1, w.dirs[1])
		if again := must(a.Send(w.ctx, http.MethodPost, a.Directory.KeyChange, signed)); strings.Contains(string(again.Body), "mailto") {
			t.Errorf("whoever replays it reads %s", again.Body)
		}
		w.refused(errorOf(a.Send(w.ctx, http.MethodPost, a.Directory.KeyChange, spent)), 409, typeMalformed)
	})
}
