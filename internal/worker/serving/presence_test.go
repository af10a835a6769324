package serving

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

func TestAWorkerStepsAsideWithItsCoreOrWithoutIt(t *testing.T) {
	r := newRig(t, 64<<20, func(http.ResponseWriter, *http.Request) {})
	hosts := []string{"ca.test"}
	r.Announce(serve.Shared{Hosts: hosts}, "it is starting")
	w := r.worker("a")
	says := func(status int, why string) {
		t.Helper()
		r.await("the worker says "+why, func() bool {
			got, shared := send(http.MethodGet, w.url+acme.PathHealth, ""), w.Shared()
			return got.status == status && strings.Contains(got.body, why) && shared.Aside == (status != http.StatusOK) && slices.Equal(shared.Hosts, hosts)
		})
	}
	says(http.StatusServiceUnavailable, "it is starting")
	r.Announce(serve.Shared{Hosts: hosts}, "")
	says(http.StatusOK, "ok")
	r.Announce(serve.Shared{Hosts: hosts, Busy: true}, "")
	r.await("the worker sheds", func() bool { return w.Shared().Busy })
	w.unlink()
	says(http.StatusServiceUnavailable, unlinked)
	w.connect()
	says(http.StatusOK, "ok")
	w.leave()
	says(http.StatusServiceUnavailable, "stopping")
}
