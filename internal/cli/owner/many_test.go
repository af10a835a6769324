//go:build drill

package owner_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/owner"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/mtctls"
)

var siteCount = flag.Int("sites", 200, "the number of sites in TestRenewMany")

// TestRenewMany has one run issue, and then renew, the certificates of a host.
// The first attempt at the renewal is killed once it has sent its requests.
func TestRenewMany(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: neverClosing})
	u := user{t, lab, t.TempDir()}
	root, interrupt := u.stallingRoot("host.test")
	for i := range *siteCount {
		dir := filepath.Join(u.dir, "sites", fmt.Sprint(i%10), fmt.Sprint(i))
		u.check(os.MkdirAll(dir, 0o755))
		settings := fmt.Sprintf("names = ['site%d.host.test']\nwebroot = %q\nreload = 'true'\n", i, root)
		u.check(os.WriteFile(filepath.Join(dir, "renewal.toml"), []byte(settings), 0o644))
	}
	start := func(out *bytes.Buffer, args ...string) *process.Process {
		cmd := u.command("renew", append(args, "--json", "sites")...)
		cmd.Stdout, cmd.Stderr = out, t.Output()
		p, err := process.Start(cmd, nil)
		u.check(err)
		return p
	}
	renew := func(want owner.State, args ...string) {
		var out bytes.Buffer
		began, p := time.Now(), start(&out, args...)
		for p.Running() {
			p.Usage() // which can read the peak only while it runs
			time.Sleep(20 * time.Millisecond)
		}
		batches := make(map[time.Time]int)
		for results := json.NewDecoder(&out); results.More(); {
			var result owner.Result
			u.check(results.Decode(&result))
			if result.State != want {
				t.Fatalf("got %+v, want %s", result, want)
			}
			batches[result.NotAfter]++
		}
		u.check(p.Wait())
		usage := p.Usage()
		t.Logf("%s %v: %v, %v of CPU, %d MiB", want, args, time.Since(began).Round(time.Millisecond), usage.CPU.Round(time.Millisecond), usage.PeakRSS>>20)
		for _, count := range batches {
			if count != *siteCount || usage.PeakRSS > 256<<20 {
				t.Errorf("want %d sites in one batch and 256 MiB; they expire at %v", *siteCount, batches)
			}
		}
	}
	renew(owner.Renewed)
	renew(owner.NotDue)
	interrupt(u.command("renew", "--force", "--new-key", "sites"), os.Kill)
	renew(owner.Renewed)

	// Those directories will do for a client's store.
	for _, want := range []string{"%d renewed, 0 not due, 0 failed.", "0 renewed, %d not due, 0 failed."} {
		began := time.Now()
		out, err := u.command("install", "--store", "sites", "--out", "installed").Output()
		t.Logf("install --store: %v", time.Since(began).Round(time.Millisecond))
		u.check(err)
		u.want(string(out), fmt.Sprintf(want, *siteCount))
	}

	updater, err := mtctls.NewUpdater(lab.Policy, mtctls.Options{})
	u.check(err)
	for i := range *siteCount {
		dir := filepath.Join(u.dir, "sites", fmt.Sprint(i%10), fmt.Sprint(i))
		for _, file := range []string{"cert.pem", "previous.pem", "server.pem"} {
			der, err := userfile.Load(filepath.Join(dir, file), userfile.Certificate)
			u.check(err)
			u.check(updater.Verify(t.Context(), der, fmt.Sprintf("site%d.host.test", i)))
		}
		keyOf := func(file string) []byte {
			key, err := userfile.Load(filepath.Join(dir, file), userfile.PublicKey)
			u.check(err)
			return key
		}
		if key := keyOf("key.pem"); !bytes.Equal(key, keyOf("cert.pem")) || bytes.Equal(key, keyOf("previous.pem")) {
			t.Fatalf("%s: the key is not the certificate's, or is the old one", dir)
		}
	}
}
