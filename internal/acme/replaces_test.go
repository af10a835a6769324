package acme

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

const theirCertificate = "aYhba4dGQEHhs3uEe6CuLN4ByNQ.AIdlQyE"

// replacing returns the URL of a finalized order that replaces a certificate.
func (w *world) replacing(a *acmeclient.Account, id string) string {
	o := new(acmeclient.Order)
	made := must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": id}, o))
	w.ok(a.Validate(w.ctx, o, request.DNS01))
	w.ok(a.Finalize(w.ctx, o, newKey()))
	return made.Header.Get("Location")
}

func TestEveryOperatorThatJudgedAnOrderShowsWhatItReplaces(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for _, id := range []string{"", theirCertificate, strings.Repeat("A", maxCertificateID-4) + ".AQE"} {
			url := w.replacing(a, id)
			w.stop(2)
			w.start(2)
			for door := range w.policy.Members().All() {
				there := &acmeclient.Order{URL: urlAt(door, url)}
				if w.ok(w.at(door, a).Poll(w.ctx, there)); there.Replaces != id {
					w.t.Errorf("at operator %d it replaces %q, want %q", door, there.Replaces, id)
				}
			}
		}
	})
}
