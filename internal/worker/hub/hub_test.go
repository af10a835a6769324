package hub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const clientsMemory = 1 << 20

type number byte

func (n *number) AppendBinary(b []byte) ([]byte, error) { return append(b, byte(*n)), nil }

func (n *number) UnmarshalBinary(b []byte) error {
	*n = number(b[0])
	return nil
}

// A core attends each call of /ROLE until it ends, with its query as its trouble.
type core struct {
	*testing.T
	*Hub
	dir, address string
}

func newCore(t *testing.T, workers map[string][]credential.Role) core {
	t.Parallel()
	c := core{T: t, dir: t.TempDir()}
	for name, roles := range workers {
		check(t, credential.Issue(c.dir, credential.Member{Name: name, Roles: roles}, filepath.Join(c.dir, name), credential.Unchanged))
	}
	var err error
	c.Hub, err = New(Config{Credentials: c.dir}, slog.New(slog.DiscardHandler))
	check(t, err)
	for _, role := range both() {
		c.Handle("/"+string(role), role, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = c.Attend(r.Context(), func() string { return r.URL.RawQuery }, func() error {
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
				return nil
			})
		}))
	}
	c.HandleLinks("/link", credential.Check, link.Handler(func(ctx context.Context, l *link.Link[number, number]) error {
		return l.Run(ctx, func(n *number) error {
			l.Send(new(1 / *n))
			return nil
		})
	}))
	c.HandleClients("/clients", clientsMemory, http.NotFoundHandler())
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	c.address = ln.Addr().String()
	served := make(chan error)
	go func() { served <- c.Serve(t.Context(), ln) }()
	t.Cleanup(func() { check(t, <-served) })
	return c
}

func both() []credential.Role { return []credential.Role{credential.Check, credential.Serve} }

// call returns the status of a call, which lasts as long as the test.
func (c core) call(as, path string) (int, error) {
	own, err := credential.Load(filepath.Join(c.dir, as))
	check(c.T, err)
	resp, err := (&http.Client{Transport: link.NewTransport(c.address, own.TLS())}).Get("https://core/" + path)
	if err != nil {
		return 0, err
	}
	c.Cleanup(func() { resp.Body.Close() })
	return resp.StatusCode, nil
}

// link returns when the core has answered an item, on a link that lasts as long as the test.
func (c core) link(as, path string, item number) error {
	own, err := credential.Load(filepath.Join(c.dir, as))
	check(c.T, err)
	l, outcomes := link.Dial[number, number](link.NewTransport(c.address, own.TLS()), path), make(chan error, 2)
	l.Send(&item)
	go func() { outcomes <- l.Run(c.Context(), func(*number) error { outcomes <- nil; return nil }) }()
	return <-outcomes
}

func (c core) await(what string, condition func() bool) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	if !pace.Poll(ctx, 10*time.Millisecond, condition) {
		c.Fatal("gave up waiting until " + what)
	}
}

func TestRoll(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"a": both(), "b": both(), "c": both()})
	for _, call := range [][2]string{{"a", "serve"}, {"a", "check"}, {"a", "check"}, {"b", "check?down"}, {"b", "serve"}} {
		_, err := c.call(call[0], call[1])
		check(t, err)
	}
	check(t, os.Rename(filepath.Join(c.dir, "c.crt"), filepath.Join(c.dir, "old.crt")))
	check(t, credential.Issue(c.dir, credential.Member{Name: "c", Roles: both()}, filepath.Join(c.dir, "again"), credential.Unchanged))
	c.await("two share a name", func() bool { listed, _ := c.Workers(); return len(listed) == 4 })
	var got []string
	for _, w := range c.Roll() {
		got = append(got, fmt.Sprint(w, w.Roles))
	}
	if want := "a is ok [check serve]; b is failing: down [check serve]; c is missing []"; strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAWorkerOfAnotherReleaseIsFailingUntilItIsUpgraded(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"a": both()})
	for _, step := range [][2]string{{"serve", "a is ok"}, {"earlier-check", "a is failing: it runs a release"}, {"check", "a is ok"}} {
		_, err := c.call("a", step[0])
		check(t, err)
		if got := fmt.Sprint(c.Roll()[0]); !strings.HasPrefix(got, step[1]) {
			t.Errorf("after a call of %s, %s", step[0], got)
		}
	}
}

func TestALinkOfAnotherReleaseIsKnownAtBothEnds(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"a": both()})
	if err := c.link("a", "/later-link", 1); !errors.Is(err, link.ErrOtherRelease) {
		t.Errorf("the link ended with %v", err)
	}
	if got := fmt.Sprint(c.Roll()[0]); !strings.HasPrefix(got, "a is failing: it runs a release") {
		t.Error(got)
	}
}

func TestAPanicAtAnItemEndsOnlyItsLink(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"a": both()})
	if err := c.link("a", "/link", 0); err == nil {
		t.Error("the core divided by zero")
	}
	check(t, c.link("a", "/link", 1))
}

func TestADismissedWorkerIsCutOff(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"thief": {credential.Check}, "other": {credential.Serve}})
	for name, path := range map[string]string{"thief": "check", "other": "serve"} {
		_, err := c.call(name, path)
		check(t, err)
	}
	check(t, os.Remove(filepath.Join(c.dir, "thief"+credential.Suffix)))
	c.await("its link is closed", func() bool { return !c.Has(credential.Check) })
	if status, err := c.call("thief", "check"); err == nil {
		t.Errorf("its handshake passes, and its call gets %d", status)
	}
	if !c.Has(credential.Serve) {
		t.Error("another worker was cut off")
	}
}

func TestADamagedFileLeavesItsWorkerMissingAndTheCoreAbleToStart(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"a": both()})
	check(t, os.Truncate(filepath.Join(c.dir, "a"+credential.Suffix), 100))
	restarted, err := New(c.config, c.log)
	check(t, err)
	if got := fmt.Sprint(restarted.Roll()); got != "[a is missing]" {
		t.Errorf("got %s", got)
	}
	check(t, os.Truncate(filepath.Join(c.dir, "core.pem"), 100))
	if _, err := New(c.config, c.log); err == nil {
		t.Error("a core starts that no worker can reach")
	}
}

func TestAWorkerHasOnlyItsRoles(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"checker": {credential.Check}, "server": {credential.Serve}})
	for name, path := range map[string]string{"checker": "serve", "server": "check"} {
		if status, err := c.call(name, path); status != http.StatusForbidden {
			t.Errorf("the %s asks to %s: %d, %v", name, path, status, err)
		}
	}
}
