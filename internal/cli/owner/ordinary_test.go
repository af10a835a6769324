package owner

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtctls"
)

func TestAnOrdinaryCertificateInCertPEMIsStillServed(t *testing.T) {
	for name, newKey := range map[string]bool{"with its key certified again": false, "with a new key": true} {
		simulate(t, name, func(w *world) {
			ordinary := sitetest.NewCA(w).Issue(w, "a.test")
			put(string(encodeCertificate(ordinary.Certificate[0])), w.Dir, certificateFile)
			put(string(must(userfile.EncodePrivateKey(ordinary.PrivateKey.(crypto.Signer)))), w.Dir, keyFile)
			w.NewKey = newKey
			w.issue()
			selector := new(mtctls.Selector)
			must(0, selector.Watch(w.Context(), func(err error) { w.Error(err) }, w.Dir))
			got := must(selector.GetCertificate(&tls.ClientHelloInfo{ServerName: "a.test", SupportedVersions: []uint16{tls.VersionTLS13}}))
			if !bytes.Equal(got.Certificate[0], ordinary.Certificate[0]) {
				w.Error("a stock client no longer gets the ordinary certificate")
			}
		})
	}
}
