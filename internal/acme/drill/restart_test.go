//go:build drill

package drill

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/request"
)

// keepSocket stops a door and plays systemd's part: it keeps the listening socket,
// and hands it to each life of the operator that start begins.
func keepSocket(t *testing.T, door *cluster.Node) (start func() *process.Process) {
	check(t, door.Stop())
	listener := must(net.Listen("tcp", must(url.Parse(door.URL)).Host))
	socket := must(listener.(*net.TCPListener).File())
	t.Cleanup(func() { _ = socket.Close() })
	check(t, listener.Close())
	return func() *process.Process {
		cmd := exec.Command("sh", append([]string{"-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh"}, door.Command...)...)
		cmd.ExtraFiles, cmd.Stdout, cmd.Stderr = []*os.File{socket}, t.Output(), t.Output()
		life := must(process.Start(cmd, nil))
		t.Cleanup(life.Kill)
		return life
	}
}

// The door is told to stop while its clients' new accounts wait for three peers that are paused.
func TestDoorRestartsWhileStockClientsAreInACall(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	door := lab.Operator(1)
	start := keepSocket(t, door)
	life := start()
	var clients []func()
	for name, setUp := range map[string]setUp{"certbot": certbot, "lego": lego, "dehydrated": dehydrated, "caddy": caddy} {
		clients = append(clients, func() {
			t.Run(name, func(t *testing.T) {
				o := newOwner(t, lab, 1, name+".test")
				names, run := setUp(o)
				o.verify(run(false), names...)
			})
		})
	}
	o := newOwner(t, lab, 1, "restart.test")
	o.awaitHealth(door.Admin)
	signalPeers := func(s syscall.Signal) {
		for n := 5; n <= 7; n++ {
			check(t, syscall.Kill(lab.Operator(n).PID(), s))
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	signalPeers(syscall.SIGSTOP)
	for _, client := range clients {
		running.Go(client)
	}
	time.Sleep(5 * time.Second) // One that is slower than this meets only the next life.
	check(t, syscall.Kill(life.PID(), syscall.SIGTERM))
	time.Sleep(200 * time.Millisecond)
	signalPeers(syscall.SIGCONT)
	check(t, life.Wait())
	start()
}

// Nothing keeps its socket, and it does not come back.
func TestADoorThatIsStoppedStepsAsideAndFinishesItsOrder(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour)})
	ctx, door, name, waiter := t.Context(), lab.Operator(1), "drained.test", &owner{T: t, lab: lab}
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, door.ACME)).Register(ctx, newKey()))
	o := must(a.NewOrder(ctx, name))
	token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
	stopped := make(chan error, 1)
	go func() { stopped <- door.Stop() }()
	waiter.eventually(func() error {
		check(t, a.Poll(ctx, o))
		if c := must(acmeclient.Dial(ctx, http.DefaultClient, door.URL+acme.PathConsortium)); strings.HasPrefix(c.Directory.NewOrder, door.URL) {
			return errors.New("its directory names itself")
		}
		return nil
	})
	if health, _ := a.Send(ctx, http.MethodGet, door.URL+acme.PathHealth, nil); health == nil || health.Status != http.StatusServiceUnavailable {
		t.Errorf("the name's health check gets %+v", health)
	}
	for range 8 { // longer than any call or connection would keep it
		time.Sleep(time.Second)
		check(t, a.Poll(ctx, o))
	}
	check(t, a.Validate(ctx, o, request.DNS01))
	check(t, a.Finalize(ctx, o, newKey()))
	must(a.Collect(ctx, o))
	check(t, <-stopped)
}

// The door has no lease meanwhile, so it serves no call that an account has signed.
func TestStockClientsOutlastAnOutageOf45Seconds(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	signalPeers := func(s syscall.Signal) {
		for n := 5; n <= 7; n++ {
			check(t, syscall.Kill(lab.Operator(n).PID(), s))
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	signalPeers(syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	for name, setUp := range map[string]setUp{"certbot": certbot, "lego": lego, "dehydrated": dehydrated} {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				o := newOwner(t, lab, 1, name+".test")
				names, run := setUp(o)
				o.verify(run(false), names...)
			})
		})
	}
	time.Sleep(42 * time.Second)
	signalPeers(syscall.SIGCONT)
}

func TestDoorRestartsWhileCertbotWaits(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: "[consortium]\nperiod = '20s'\ninstant = false"})
	door := lab.Operator(1)
	start := keepSocket(t, door)
	life, o := start(), newOwner(t, lab, 1, "restart.test")
	o.awaitHealth(door.Admin)

	// certbot needs a few seconds to reach its wait, and the restarts a few more.
	if closes := lab.Policy.Close(lab.Policy.OpenBatch(time.Now())); time.Until(closes) < 14*time.Second {
		pace.Until(t.Context(), closes)
	}
	certbot := o.command(t.Context(), "certbot", o.certonly(o.name)...)
	certbot.Stdout, certbot.Stderr = t.Output(), t.Output()
	waiting := must(process.Start(certbot, nil))
	defer waiting.Kill()
	// Without a gap, certbot's next poll meets an operator that is recovering. With
	// one, it first waits in the socket's queue.
	for _, gap := range []time.Duration{0, 1500 * time.Millisecond} {
		o.eventually(func() error {
			if waiting.Running() && heldPolls(door.Admin) == 0 {
				return errors.New("no poll is held")
			}
			return nil
		})
		if !waiting.Running() {
			t.Fatalf("certbot ended before the restart: %v", waiting.Wait())
		}
		check(t, life.Stop(10*time.Second))
		time.Sleep(gap)
		life = start()
		o.awaitHealth(door.Admin)
	}
	check(t, waiting.Wait())
	o.verify(o.path("etc/live", o.name, "fullchain.pem"), o.name)
}

// TestDoorKeepsItsWordAcrossARestart asks about a revocation that no window has yet, and then, with no
// quorum, about an order that was valid.
func TestDoorKeepsItsWordAcrossARestart(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour)})
	ctx, door, name := t.Context(), lab.Operator(1), "word.test"
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, door.ACME)).Register(ctx, newKey()))
	o := must(a.NewOrder(ctx, name))
	token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
	check(t, a.Validate(ctx, o, request.DNS01))
	check(t, a.Finalize(ctx, o, newKey()))
	leaf, encode := must(x509.ParseCertificate(must(a.Collect(ctx, o))[0])), base64.RawURLEncoding.EncodeToString
	must(a.Post(ctx, a.Directory.RevokeCert, map[string]any{"certificate": encode(leaf.Raw)}, nil))

	waiter := &owner{T: t, lab: lab}
	check(t, door.Stop())
	check(t, door.Start())
	waiter.eventually(func() error {
		info, err := a.Send(ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+encode(leaf.AuthorityKeyId)+"."+encode(leaf.SerialNumber.Bytes()), nil)
		var suggested struct{ SuggestedWindow struct{ Start time.Time } }
		if err == nil && (json.Unmarshal(info.Body, &suggested) != nil || suggested.SuggestedWindow.Start.After(time.Now())) {
			err = fmt.Errorf("the client is told %s", info.Body)
		}
		return err
	})

	for _, n := range []int{5, 6, 7, 1} {
		check(t, lab.Operator(n).Stop())
	}
	check(t, door.Start())
	waiter.eventually(func() error {
		status, err := client.NewOperator(door.URL, nil).Status(ctx, o.Request, 0)
		if err == nil && status.Certificate == nil {
			t.Errorf("with no quorum, the request is %v", status.State)
		}
		return err
	})
	// The door cannot tell whether the account's key has ended since.
	if p, _ := errors.AsType[*acmeclient.Problem](a.Poll(ctx, o)); p == nil || p.Status != http.StatusServiceUnavailable {
		t.Errorf("with no quorum, the order is %s: %v", o.Status, p)
	}
	check(t, lab.Operator(5).Start())
	waiter.eventually(func() error { return a.Poll(ctx, o) })
	if o.Status != "valid" {
		t.Errorf("with its quorum back, the order is %s", o.Status)
	}
}
