package validate

import (
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

const fewFiles = 500

// withFewFiles lowers the process's limit while f runs, so its test must not be parallel.
func (w *world) withFewFiles(f func()) {
	var usual syscall.Rlimit
	w.must(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	w.must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fewFiles, Max: usual.Max}))
	defer func() { w.must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	f()
}

func TestAMachineOffersNoMoreSocketsThanItsFilesAllow(t *testing.T) {
	newWorld(t).withFewFiles(func() {
		for asked, want := range map[int]int{0: fewFiles * 45 / 100, fewFiles: fewFiles * 45 / 100, 100: 100} {
			if got := (Config{MaxConnections: asked}).withMachineDefaults().MaxConnections; got != want {
				t.Errorf("max_connections = %d gives %d, want %d", asked, got, want)
			}
		}
	})
}

func TestALookupThatHasNoFileForTCPBlamesNobody(t *testing.T) {
	w := newWorld(t)
	w.change(func() {
		w.tamper = func(reply *dns.Msg, tcp bool) bool {
			reply.Truncated = !tcp
			return true
		}
	})
	var client *resolver.Client
	w.withFewFiles(func() {
		var err error
		client, err = resolver.Dial(netip.MustParseAddrPort(w.config.Resolver), netip.Addr{})
		w.must(err)
	})
	defer client.Close()
	for range fewFiles {
		f, err := os.Open(os.DevNull)
		w.must(err)
		defer f.Close()
	}
	session := client.Begin(t.Context(), time.Minute)
	defer session.Close()
	if _, failure := challenge.DNS01(session, challenge.TXTLabel+"a.test", "key"); failure == nil || failure.Cause != challenge.Local {
		t.Errorf("the failure is %#v", failure)
	}
}
