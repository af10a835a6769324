package owner

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func TestRenewWhatIsRevoked(t *testing.T) {
	simulateDays(t, "by index and by key", func(w *world) {
		top := w.request("index.test", "key.test", "kept.test", "bad.test")
		old := func(name string) *mtc.Certificate { return certificateIn(top, name, certificateFile) }
		byIndex, byKey := old("index.test"), old("key.test")
		w.bad.Store("bad.test", true)
		w.issuer.TakeBack(revocation.New([]revocation.Range{revocation.One(byIndex.Index), revocation.One(old("bad.test").Index)}, []mtc.Hash{byKey.KeyHash}))
		time.Sleep(2 * day)

		results := w.renew(Renewal{}, top)
		w.wantState(results["kept.test"], NotDue, "")
		if bad := results["bad.test"]; bad.State != Failed || !bad.Revoked || !bad.Urgent {
			w.Errorf("a revoked site that cannot be renewed: %+v", bad)
		}
		for name, before := range map[string]*mtc.Certificate{"index.test": byIndex, "key.test": byKey} {
			w.wantState(results[name], Renewed, "")
			dir := filepath.Join(top, name)
			served := w.served(dir)
			if served.Index == before.Index || bytes.Equal(served.PublicKey, before.PublicKey) != (before == byIndex) {
				w.Errorf("%s serves entry %d with key %s, after entry %d with key %s", name, served.Index, served.KeyHash, before.Index, before.KeyHash)
			}
			if _, previous := snapshot(dir)[previousFile]; previous || len(must(os.ReadDir(filepath.Join(dir, keptDir)))) != 2 {
				w.Errorf("%s still has the revoked certificate", name)
			}
		}
	})
	simulateDays(t, "the certificate before", func(w *world) {
		dir := filepath.Join(w.request("a.test"), "a.test")
		first := w.served(dir)
		time.Sleep(2 * day)
		w.renew(Renewal{Force: true}, dir)
		w.issuer.TakeBack(revocation.New([]revocation.Range{revocation.One(first.Index)}, nil))
		time.Sleep(day)
		w.wantState(w.renew(Renewal{}, dir)["a.test"], NotDue, "")
		if _, previous := snapshot(dir)[previousFile]; previous || w.served(dir).Index == first.Index {
			w.Error("it is still served")
		}
	})
	simulateDays(t, "a key that the owner gave", func(w *world) {
		w.Key = w.file(must(userfile.EncodePrivateKey(issuertest.NewKey())))
		dir := filepath.Join(w.request("a.test"), "a.test")
		w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{certificateIn(dir, certificateFile).KeyHash}))
		time.Sleep(2 * day)
		w.wantState(w.renew(Renewal{}, dir)["a.test"], Failed, "listed as compromised")
		must(0, os.WriteFile(w.Key, must(userfile.EncodePrivateKey(issuertest.NewKey())), 0o600))
		w.wantState(w.renew(Renewal{}, dir)["a.test"], Renewed, "")
	})
}

func TestARequestResumesAfterItsKeyWasListed(t *testing.T) {
	interrupt := func(w *world) []byte {
		listed := certificateIn(w.site(), certificateFile)
		w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{listed.KeyHash}))
		time.Sleep(day + day/8)
		w.cutShort(w.Job)
		return must(parsePending([]byte(snapshot(w.Dir)[pendingFile]))).request.Key
	}
	simulateDays(t, "with the key that it made", func(w *world) {
		made := interrupt(w)
		if cert := certificateIn(must(Run(w.Context(), w.Job))); !bytes.Equal(cert.PublicKey, made) {
			w.Error("it has dropped the request")
		}
	})
	simulateDays(t, "unless the owner has put a key there since", func(w *world) {
		interrupt(w)
		own := newKeyText()
		put(own, w.Dir, keyFile)
		if must(Run(w.Context(), w.Job)); snapshot(w.Dir)[keyFile] != own {
			w.Error("the owner's key is replaced")
		}
	})
}
