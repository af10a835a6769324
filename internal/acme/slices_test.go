package acme

import (
	"encoding/base64"
	"encoding/pem"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func certificateID(der []byte) string {
	c, encode := must(mtc.ParseCertificate(der)), base64.RawURLEncoding.EncodeToString
	return encode(mtc.KeyID(c.CAID)) + "." + encode(new(big.Int).SetUint64(mtc.Serial(c.Index)).Bytes())
}

func TestACertificateOfFormat3IsFoundBeforeAndAfterItsClose(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	w := &world{}
	s := &Server{Options: Options{Policy: ca.Policy, Log: w, Now: func() time.Time { return ca.Policy.Opening(uint64(len(w.windows))) }}}
	for batch := range uint64(3) {
		id := certificateID(ca.Slice(policytest.Subject{Key: spki(newKey()), Names: []string{"a.test"}, Validators: ca.Policy.Members()})[0])
		find := func(when string) {
			if got, found := s.batchOf(must(s.indexIn(id))); !found || got != batch {
				t.Errorf("%s the close of batch %d: batch %d, %v", when, batch, got, found)
			}
		}
		find("before")
		ca.Issue()
		w.windows = append(w.windows, ca.Sign(1, 2, 3, 4, 5))
		find("after")
	}
}

func TestAChainNamesTheIssuerAsItsLeafDoes(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		ca := policytest.NewCA(policy.Policy{Instant: true, MTCDraft: draft})
		ca.Format = window.Format3
		leaf := ca.Slice(policytest.Subject{Key: spki(newKey()), Names: []string{"a.test"}, Validators: ca.Policy.Members()})[0]
		rest := (&Server{issuers: issuerCertificates(ca.Policy)}).chainOf(leaf).issuer
		if issuer, _ := pem.Decode(rest); strings.Count(string(issuer.Bytes), string(draft.IssuerName(ca.Policy.CAID))) != 2 {
			t.Errorf("at draft %d the second certificate has another name", draft)
		}
	}
}

func TestAnOrderInFormat3HasBothFormsAndCanBeRenewedAndRevoked(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for range 2 { // The second batch's subtrees reach back.
			o := w.finalized(a, "a.test")
			w.nextBatch()
			compact := must(a.Collect(w.ctx, o))[0]
			standalone, _ := pem.Decode(must(a.Post(w.ctx, o.Certificate+pathStandalone, nil, nil)).Body)
			w.ok(window.VerifyStandalone(w.policy, must(mtc.ParseCertificate(standalone.Bytes))))
			must(a.Send(w.ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+certificateID(compact), nil))
			must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": o.Identifiers, "replaces": certificateID(compact)}, nil))
			must(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(standalone.Bytes)}, nil))
		}
	})
}
