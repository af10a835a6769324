package acme

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

const sharedName = "https://ca.test"

// A sharedDNS leads the consortium's name to one door.
type sharedDNS struct {
	w    *world
	door int
}

func (d *sharedDNS) RoundTrip(r *http.Request) (*http.Response, error) {
	if r = r.Clone(r.Context()); "https://"+r.URL.Host == sharedName {
		r.URL.Host = strings.TrimPrefix(doorURL(d.door), "https://")
	}
	return d.w.RoundTrip(r)
}

func (d *sharedDNS) owner() *acmeclient.Account {
	return must(must(acmeclient.Dial(d.w.ctx, &http.Client{Transport: d}, sharedName+PathConsortium)).Register(d.w.ctx, newKey()))
}

// Traefik keeps a directory for as long as it runs, and Caddy for hours.
func TestKnownBugAKeptDirectoryDiesWithItsDoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		dns := &sharedDNS{w, 1}
		a := dns.owner()
		w.stop(1)
		dns.door = 2
		must(dns.owner().NewOrder(w.ctx, "a.test"))
		knownbug.Shows(t, errorOf(a.NewOrder(w.ctx, "b.test")))
	})
}

// mod_md keeps an order's URL across runs, and orders again only once that has answered.
func TestKnownBugAnOrdersURLDiesWithItsDoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		dns := &sharedDNS{w, 1}
		a := dns.owner()
		o := w.finalized(a, "a.test")
		w.stop(1)
		dns.door = 2
		knownbug.Shows(t, a.Poll(w.ctx, o))
	})
}
