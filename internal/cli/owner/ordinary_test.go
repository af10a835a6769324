package owner

import (
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtctls"
)

// ordinaryPair returns a new certificate of another CA's for a.test, and its key, in PEM.
func (w *world) ordinaryPair() (chain, key string) {
	c := sitetest.NewCA(w).Issue(w, "a.test")
	return string(encodeCertificate(c.Certificate[0])) + string(encodeCertificate(c.Certificate[1])), string(must(userfile.EncodePrivateKey(c.PrivateKey.(crypto.Signer))))
}

// stockVisit returns in PEM the chain that a proxy which has just started gives to curl.
func (w *world) stockVisit() (chain string) {
	ctx, stop := context.WithCancel(w.Context())
	defer stop()
	selector := new(mtctls.Selector)
	must(0, selector.Watch(ctx, func(err error) { w.Error(err) }, w.Dir))
	for _, der := range must(selector.GetCertificate(&tls.ClientHelloInfo{ServerName: "a.test", SupportedVersions: []uint16{tls.VersionTLS13}})).Certificate {
		chain += string(encodeCertificate(der))
	}
	return chain
}

func (w *world) someFileHas(text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(snapshot(w.Dir))), func(file string) bool { return strings.Contains(file, text) })
}

func (w *world) putSettings(more string) string {
	text := fmt.Sprintf("webroot = %q\n%s\n", w.root, more)
	put(text, w.Dir, settingsFile)
	return text
}

func TestAnOrdinaryCertificateIsStillServed(t *testing.T) {
	for _, file := range []string{certificateFile, serverFile, standaloneFile, previousFile} {
		for name, command := range map[string]func(*world){
			"request":           func(w *world) { must(Run(w.Context(), w.Job)) },
			"request --new-key": func(w *world) { w.NewKey = true; must(Run(w.Context(), w.Job)) },
			"renew":             func(w *world) { w.putSettings("names = ['a.test']\nnew_key = true"); w.timer() },
		} {
			simulateDays(t, file+", after "+name, func(w *world) {
				chain, key := w.ordinaryPair()
				put(chain, w.Dir, file)
				put(key, w.Dir, keyFile)
				if command(w); w.served(w.Dir) == nil || w.stockVisit() != chain {
					w.Error("a stock client no longer gets the ordinary certificate")
				}
				must(0, os.Remove(filepath.Join(w.Dir, ordinaryFile)))
				if w.renew(Renewal{Force: true}, w.Dir); w.stockVisit() == chain {
					w.Error("it is back in service, after its owner took it out")
				}
			})
		}
	}
	simulateDays(t, "if its own client writes cert.pem again", func(w *world) {
		old, oldKey := w.ordinaryPair()
		put(old+oldKey, w.site(), ordinaryFile)
		chain, key := w.ordinaryPair()
		put(chain+key, w.Dir, certificateFile)
		if w.timer(); w.stockVisit() != chain || snapshot(w.Dir)[ordinaryFile] != old+oldKey {
			w.Error("the newer one is not served, or the older is gone")
		}
	})
}
