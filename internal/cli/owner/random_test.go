package owner

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

var seedCount = flag.Uint64("seeds", 4, "the number of seeds in TestRandomLife and TestRandomTenancy")

// A life drives one site through what may befall it, and keeps its own account of the truth.
type life struct {
	*world
	*rand.Rand
	server  string          // server.pem, as the last step left it
	keys    map[string]bool // that the directory has had, in DER
	listed  *revocation.List
	noticed map[uint64]bool // the revoked entries that a run has had the chance to record
	mend    []func()        // what the owner has yet to put right
}

// TestRandomLife checks after each step that server.pem is replaced only by what works, that
// no key is destroyed or exposed, and that a run is urgent if what is served is in danger.
func TestRandomLife(t *testing.T) {
	for seed := range *seedCount {
		simulateDays(t, fmt.Sprint("seed ", seed), func(w *world) {
			l := &life{world: w, Rand: rand.New(rand.NewPCG(seed, 0)), keys: map[string]bool{}, noticed: map[uint64]bool{}}
			w.Progress = io.Discard
			w.site()
			for step := 0; step < 50 && !w.Failed(); step++ {
				w.Log(step, l.befall())
				l.checkKeys()
				l.server = snapshot(w.Dir)[serverFile]
				l.command()
				l.checkKeys()
			}
			l.putRight()
			for range 2 { // the first may end an interrupted request for a key that has since been listed
				w.timer()
			}
			if result := w.timer(); result.State != NotDue || result.Urgent {
				w.Errorf("with all put right, got %+v", result)
			}
			l.checkServer(time.Now())
		})
	}
}

func (l *life) putRight() {
	for _, mend := range slices.Backward(l.mend) {
		mend()
	}
	l.mend = nil
}

func (l *life) befall() string {
	files := snapshot(l.Dir)
	switch l.IntN(13) {
	case 0, 1:
		cert := certificateIn(l.Dir, serverFile)
		if files[certificateFile] != "" && l.IntN(2) == 0 {
			cert = certificateIn(l.Dir, certificateFile)
		}
		list := revocation.New([]revocation.Range{revocation.One(cert.Index)}, []mtc.Hash{cert.KeyHash}[:l.IntN(2)])
		l.issuer.TakeBack(list)
		l.listed = revocation.Merge(l.listed, list)
		time.Sleep(day + day/8)
		return fmt.Sprint("entry ", cert.Index, " is revoked")
	case 2:
		l.bad.Store("a.test", true)
		l.mend = append(l.mend, l.bad.Clear)
		return "its check fails"
	case 3:
		put(files[settingsFile]+"new-key = true\n", l.Dir, settingsFile)
		l.mend = append(l.mend, func() { put(files[settingsFile], l.Dir, settingsFile) })
		return "a slip in the settings"
	case 4:
		must(0, os.Chmod(l.Dir, 0o777))
		l.mend = append(l.mend, func() { must(0, os.Chmod(l.Dir, 0o755)) })
		return "the directory is open to all"
	case 5:
		names := []string{"'a.test'", "'a.test', 'b.test'"}[l.IntN(2)]
		put(fmt.Sprintf("names = [%s]\nwebroot = %q\nnew_key = %v\n", names, l.root, l.IntN(2) == 0), l.Dir, settingsFile)
		return "the names are " + names
	case 6:
		if block, _ := pem.Decode([]byte(files[keyFile])); block != nil {
			delete(l.keys, string(block.Bytes)) // the owner may destroy one
		}
		put(newKeyText(), l.Dir, keyFile)
		return "the owner puts a key in key.pem"
	case 7:
		must(0, os.RemoveAll(filepath.Join(l.Dir, certificateFile)))
		return "cert.pem is lost"
	case 8, 9, 10:
		l.putRight()
		return "all is put right"
	}
	time.Sleep(time.Duration(l.IntN(140)) * day / 10)
	return "days pass"
}

// command runs one, which may be cut short or reach no operator.
func (l *life) command() {
	ctx, cancel := context.WithCancel(l.Context())
	defer cancel()
	whole, online := l.IntN(4) > 0, l.IntN(4) > 0
	began, limit := time.Now(), 3*day
	if !whole || !online { // a run that waits in vain takes long even on this clock
		limit = time.Duration(1+l.IntN(120)) * time.Second
	}
	defer time.AfterFunc(limit, cancel).Stop()
	run := func() { l.renewal(ctx, online) }
	if l.IntN(5) == 0 {
		job := l.Job
		if job.NewKey, job.New = l.IntN(2) == 0, l.IntN(2) == 0; !whole && !job.NewKey {
			job.Key = filepath.Join(l.root, "trial.key")
			put(newKeyText(), job.Key)
			defer os.Remove(job.Key)
		}
		run = func() {
			job.Client = l.Client
			if job.Key != "" && time.Until(l.Policy.Close(l.Policy.OpenBatch(time.Now()))) < limit {
				return // it might succeed, and then the owner would keep the key
			}
			_, err := Run(ctx, job)
			l.Log("request:", err)
		}
	}
	if online {
		run()
	} else {
		l.offline(run)
	}
	if snapshot(l.Dir)[serverFile] != l.server {
		if cert := l.checkServer(began); l.noticed[cert.Index] || online && l.isRevoked(cert) {
			l.Errorf("server.pem was replaced by entry %d, which is revoked", cert.Index)
		}
	}
}

func (l *life) isRevoked(cert *mtc.Certificate) bool {
	return l.listed.HasIndex(cert.Index) || l.listed.HasKey(cert.KeyHash) && l.view().Verifier().View()[0].Revoked().HasKey(cert.KeyHash)
}

func (l *life) renewal(ctx context.Context, online bool) {
	trusted := must(os.Stat(l.Dir)).Mode()&0o002 == 0
	before := must(filepath.Glob(filepath.Join(l.Dir, keptDir, "*")))
	for _, file := range before {
		if cert := certificateIn(file); online && trusted && l.isRevoked(cert) {
			l.noticed[cert.Index] = true
		}
	}
	result := must(l.tryRenew(ctx, Renewal{Force: l.IntN(4) == 0, NewKey: l.IntN(4) == 0}, l.Dir))["a.test"]
	l.Logf("renew, online %v: %+v", online, result)
	served := certificateIn(l.Dir, serverFile)
	inDanger := time.Until(served.NotAfter) < day || l.noticed[served.Index] || online && l.isRevoked(served)
	if inDanger && !result.Urgent {
		l.Errorf("entry %d is served until %v, and the run is not urgent", served.Index, served.NotAfter)
	}
	if result.Urgent && result.State != Failed && !inDanger && time.Until(served.NotAfter) > day+day/10 {
		l.Error("a false alarm")
	}
}

func (l *life) view() *mtctls.Updater {
	updater := must(mtctls.NewUpdater(l.Policy, mtctls.Options{HTTP: &http.Client{Transport: l.net}}))
	must(0, updater.Refresh(l.Context()))
	return updater
}

// checkServer checks a server.pem that was written after some time.
func (l *life) checkServer(after time.Time) *mtc.Certificate {
	path := filepath.Join(l.Dir, serverFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err == nil {
		err = l.view().Verify(l.Context(), pair.Certificate[0], "a.test")
	}
	if errors.Is(err, verify.ErrExpired) && certificateIn(path).NotAfter.After(after) {
		err = nil // it ran out while the run waited for a batch
	}
	// Whether the run could have known of a revocation is for the caller to say.
	if err != nil && !errors.Is(err, verify.ErrRevoked) {
		l.Errorf("server.pem: %v", err)
	}
	return certificateIn(path)
}

func (l *life) checkKeys() {
	have := make(map[string]bool)
	for file, text := range snapshot(l.Dir) {
		for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
			if !strings.HasSuffix(block.Type, "PRIVATE KEY") {
				continue
			}
			if have[string(block.Bytes)] = true; must(os.Stat(filepath.Join(l.Dir, file))).Mode()&0o077 != 0 {
				l.Errorf("others may read the key in %s", file)
			}
		}
	}
	for key := range l.keys {
		if !have[key] {
			l.Error("a key is gone")
		}
	}
	l.keys = have
}
