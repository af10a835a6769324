// Package logtest gives tests a signed log that they can grow, serve and damage.
package logtest

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// WindowLength is short, so that a few batches roll the window.
const WindowLength = 4

// A Copy is a store in a temporary directory, and a server of it.
type Copy struct {
	*logstore.Store
	Dir     string
	Handler http.Handler
	URL     string

	t testing.TB
}

// NewCopy returns an empty copy.
func NewCopy(t testing.TB, p *policy.Policy, config logstore.Config) *Copy {
	return Open(t, t.TempDir(), p, config)
}

// Open returns the copy in dir.
func Open(t testing.TB, dir string, p *policy.Policy, config logstore.Config) *Copy {
	t.Helper()
	store, err := logstore.Open(dir, p, config, Logger(t))
	Must(t, err)
	handler := logserver.New(store, logserver.Limits{MiBPerSecond: 1 << 16}, Logger(t))
	return &Copy{Store: store, Dir: dir, Handler: handler, URL: Serve(t, handler), t: t}
}

// Damage flips a bit of a batch's file, so many bytes before its end.
func (c *Copy) Damage(batch uint64, fromEnd int) {
	c.t.Helper()
	FlipBit(c.t, c.BatchFile(batch), fromEnd)
}

// BatchFile returns the path of a batch's one file.
func (c *Copy) BatchFile(batch uint64) string {
	c.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "batches", fmt.Sprintf("%010d-*", batch)))
	if len(paths) != 1 {
		c.t.Fatalf("batch %d has files %v, want one", batch, paths)
	}
	return paths[0]
}

// FlipBit flips a bit of a file, so many bytes before its end.
func FlipBit(t testing.TB, path string, fromEnd int) {
	t.Helper()
	data, err := os.ReadFile(path)
	Must(t, err)
	data[len(data)-fromEnd] ^= 1
	Must(t, os.WriteFile(path, data, 0o644))
}

// A Log is the original, whose every operator has the URL of its one server.
type Log struct {
	*Copy
	Author *history.Author

	open   *logstore.Log
	slices uint64 // how many Grow has made
}

// New returns a log with batches of the given sizes, signed by all. The last
// has just closed.
func New(t testing.TB, sizes ...int) *Log { return NewWithPeriod(t, time.Hour, sizes...) }

// NewWithPeriod is New for a test that waits for a close.
func NewWithPeriod(t testing.TB, period time.Duration, sizes ...int) *Log {
	t.Helper()
	start := time.Now().Truncate(time.Second).Add(-time.Duration(len(sizes)) * period)
	return NewWithPolicy(t, policy.Policy{WindowLength: WindowLength, Start: start, Period: period}, sizes...)
}

// NewWithPolicy is New for a template of the caller's, which has no operators. The batches are
// of format 2, unless the policy needs format 3. Setting Author.Format makes a boundary.
func NewWithPolicy(t testing.TB, template policy.Policy, sizes ...int) *Log {
	t.Helper()
	mux := http.NewServeMux()
	url := Serve(t, mux)
	const operators = 7
	for i := range operators {
		template.Operators = append(template.Operators, policy.Operator{URL: fmt.Sprintf("%s/op%d", url, i+1)})
	}
	p, keys := policytest.New(template, operators)
	l := &Log{Copy: NewCopy(t, p, logstore.Config{}), Author: &history.Author{Policy: p, Keys: keys, Format: window.Format2}}
	if p.NeedsSlices() {
		l.Author.Format = window.Format3
	}
	for i := range operators {
		prefix := fmt.Sprintf("/op%d", i+1)
		mux.Handle(prefix+"/", http.StripPrefix(prefix, l.Handler))
	}
	for _, size := range sizes {
		l.Append(size, p.Members())
	}
	return l
}

// Append publishes one more batch, signed by the given operators.
func (l *Log) Append(size int, signers policy.Set) *window.Window {
	l.t.Helper()
	bundles := l.Author.Next(size)
	Must(l.t, l.Author.Stage(l.Store, l.Author.Window, bundles))
	l.Sign(l.Author.Window, signers)
	return l.Author.Window
}

// Revoke is Append, signed by all, for a batch with a revocation list.
func (l *Log) Revoke(size int, list *revocation.List) *window.Window {
	l.t.Helper()
	bundles := l.Author.NextRevoking(size, list)
	w := l.Author.Window
	Must(l.t, l.StageRevocations(w.Number, list))
	Must(l.t, l.Author.Publish(l.Store, w, bundles, w.Under(l.Author.Policy).Members()))
	return w
}

// Sign adds signatures to a window.
func (l *Log) Sign(w *window.Window, signers policy.Set) {
	l.t.Helper()
	p, signed := l.Author.Policy, &window.Signed{Window: w}
	for number := range (signers & w.Under(p).Members()).All() {
		signature, err := window.Sign(p, w, number, policytest.KeysIn(w.Under(p), number).Cosign, p.Close(w.Number))
		Must(l.t, err)
		signed.Signatures = append(signed.Signatures, signature)
	}
	Must(l.t, l.PublishUnder(p, signed))
}

// Everyone stands for all the operators in force, as the signers of a window.
const Everyone = ^policy.Set(0)

// Amend publishes an empty batch whose window records an amendment.
func (l *Log) Amend(changes ...policytest.Change) {
	l.t.Helper()
	l.Enact(policytest.Amendment(l.Author.Policy, changes...), Everyone)
}

// Enact is Amend for an amendment that is already approved, and for given signers.
func (l *Log) Enact(a *policy.Amendment, signers policy.Set) {
	l.t.Helper()
	next, err := l.Author.Policy.Amend(a, l.Count())
	Must(l.t, err)
	l.Author.Policy = next
	l.Append(0, signers)
}

// Fork returns a log that is the same so far, and whose next entries differ.
func (l *Log) Fork() *Log {
	l.t.Helper()
	dir, author := l.t.TempDir(), *l.Author
	Must(l.t, history.Plant(l.Dir, dir))
	author.Seed++
	return &Log{Copy: Open(l.t, dir, l.Policy().Founding(), logstore.Config{}), Author: &author}
}

// Serve serves h on loopback until the test ends, and returns its URL.
func Serve(t testing.TB, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// Logger returns a logger that writes to the test's output.
func Logger(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// Must ends the test if there is an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until done says yes, and ends the test if it never does.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
