package operator

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// configure returns the configuration of operator 1, with an empty disk and p as its policy file.
func configure(t *testing.T, p *policy.Policy) *config.Config {
	dir := t.TempDir()
	c := &config.Config{Policy: filepath.Join(dir, "policy.toml"), Keys: filepath.Join(dir, "key"), Data: filepath.Join(dir, "data")}
	c.Validation.Resolver = "127.0.0.1:1" // Nothing asks it before Run.
	logtest.Must(t, os.WriteFile(c.Policy, p.Marshal(), 0o600))
	logtest.Must(t, policytest.Keys(1, 0).Save(c.Keys))
	logtest.Must(t, datadir.Init(c.Data, p, 1))
	return c
}

func open(t *testing.T, c *config.Config) *Operator {
	o, err := Open(c, slog.New(slog.DiscardHandler), Parts{})
	logtest.Must(t, err)
	t.Cleanup(func() { _ = o.dir.Close() })
	return o
}

// runSlicer runs the slicer of a log that began in format 3, with no peers.
func runSlicer(t *testing.T, o *Operator) *slicehost.Host {
	if o.acme == nil { // The slicer asks it of orders and accounts.
		logtest.Must(t, o.openACME())
	}
	var running sync.WaitGroup
	running.Go(func() { _ = o.runSlicer(t.Context(), nil) })
	t.Cleanup(running.Wait)
	logtest.Eventually(t, "the slicer is open", func() bool { return o.host.Load() != nil })
	return o.host.Load()
}

// Its write-ahead log is empty, and its policy file is the founding one.
func TestEvictedKeysCannotEndARecoveryThatTheLogKnowsBetter(t *testing.T) {
	for _, evicted := range []bool{false, true} {
		ca := policytest.NewCA(policy.Policy{})
		o := open(t, configure(t, ca.Policy))
		if evicted {
			ca.Amend([]policytest.Change{policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)})
			logtest.Must(t, o.store.Stage(ca.Window, nil))
			logtest.Must(t, o.store.Publish(ca.View()[0]))
		}
		h := runSlicer(t, o)
		h.Ask(t.Context(), func(c *slicer.Machine) {
			for _, from := range []int{4, 5, 6, 7} {
				c.Receive(from, &message.Message{Body: &message.Pulse{Next: 1, Echo: message.Stamp{Boot: c.Boot, Serial: 1}}})
			}
		})
		var recovering bool
		if h.Ask(t.Context(), func(c *slicer.Machine) { recovering = c.Summary().Recovering }); recovering != evicted {
			t.Errorf("operators 6 and 7 are evicted: %t; after their answers and two more it is recovering: %t", evicted, !evicted)
		}
	}
}

func TestAReplacedKeyDoesNotSpeakToAnOperatorThatStartsWithTheAmendment(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Amend([]policytest.Change{policytest.Rotate(2)})
	o := open(t, configure(t, ca.Policy))
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	logtest.Must(t, err)
	addresses := map[int]string{}
	for number := range ca.Policy.Members().All() {
		addresses[number] = ln.Addr().String()
	}
	o.network, err = peer.New(ca.Policy, 1, policytest.Keys(1, 0).Peer, addresses, o.log)
	logtest.Must(t, err)
	o.member.newest = nil
	logtest.Must(t, o.applyPolicy())

	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- o.network.Run(ctx, ln, inbox{o}, http.NotFoundHandler()) }()
	defer func() { stop(); <-done }()
	for generation, p := range []*policy.Policy{ca.Policy.Previous(), ca.Policy} {
		caller, err := peer.New(p, 2, policytest.Keys(2, generation).Peer, addresses, o.log)
		logtest.Must(t, err)
		client := *caller.Client(1)
		client.Timeout = time.Minute
		resp, err := client.Get("https://peer/")
		if err == nil {
			_, _ = io.Copy(io.Discard, resp.Body)
			resp.Body.Close()
		}
		if (err == nil) != (generation == 1) {
			t.Errorf("a call with operator 2's keys of generation %d: %v", generation, err)
		}
	}
}

func TestAnOperatorThatIsLeavingStartsWithItsOwnACMEURL(t *testing.T) {
	const door = "https://acme.example"
	ca := policytest.NewCA(policy.Policy{Operators: []policy.Operator{{ACMEURL: door}}})
	ca.Amend([]policytest.Change{policytest.Evict(1)})
	c := configure(t, ca.Policy)
	c.ACME.URL = door
	if o := open(t, c); !o.keys.Serves(ca.Policy.At(1)) {
		t.Error("it cannot sign its last window")
	}
}
