package decision

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

var benchEntries = flag.Int("entries", 250_000, "the size of BenchmarkFind's log")

// find returns the indexes that a search prints, as a draft reads them.
func find(t *testing.T, script *originstest.Script, q Search) (found []uint64, notes string, _ error) {
	t.Helper()
	var out, said strings.Builder
	q.Data, q.Out, q.Notes, q.Progress = script.Data, &out, &said, func(uint64, uint64) {}
	failure := q.Run(t.Context(), script.Policy)
	path := filepath.Join(t.TempDir(), "affected.txt")
	logtest.Must(t, os.WriteFile(path, []byte(out.String()), 0o600))
	ranges, err := readIndexes(path)
	logtest.Must(t, err)
	for _, r := range ranges {
		for index := r.Start; index < r.End; index++ {
			found = append(found, index)
		}
	}
	return found, said.String(), failure
}

func newScript(t testing.TB) *originstest.Script {
	p, _ := policytest.New(policy.Policy{Instant: true, Capacity: 1 << 20}, 7)
	return originstest.New(t, p)
}

// The log has closed batches of several parts, an empty one, and an open one that ends within a tile.
func TestFindAgreesWithALoopOverTheRequests(t *testing.T) {
	script, p256 := newScript(t), issuertest.SPKI(sitetest.NewKey(t))
	names := []string{"a.test", "www.a.test", "*.a.test", "nota.test", "*.b.test", "deep.www.a.test", "a.test.b.test"}
	var all []apply.Record
	var times []time.Time
	template := order(script, "any")
	for batch, sizes := range [][]int{{3, partTiles*256 + 300, 1}, {}, {256, 700}, {5, 300, 2}} {
		for _, size := range sizes {
			records := make([]apply.Record, size)
			for i := range records {
				n, q := len(all)+i, *template
				q.Batch, q.Names, q.Salt = uint64(batch), []string{names[n%7]}, []byte(fmt.Sprint(n))
				if n%5 == 0 {
					q.Method = request.DNS01
				}
				if n%11 < 4 {
					q.Key = p256
				}
				records[i] = apply.Record{Request: &q, Door: 1 + n%3, Validators: script.Policy.Members() &^ policy.Set(0).With(1+n%13%7)}
			}
			script.EnterAll(records...)
			all, times = append(all, records...), append(times, slices.Repeat([]time.Time{time.UnixMilli(script.State.Head().Time)}, size)...)
		}
		if batch < 3 {
			script.Close()
		}
	}
	last := len(all) - 1
	for name, c := range map[string]struct {
		Search
		picks func(r apply.Record, n int) bool
	}{
		"all":            {Search{}, func(apply.Record, int) bool { return true }},
		"domain":         {Search{Condition: Condition{Domains: []string{"A.test."}}}, func(_ apply.Record, n int) bool { return n%7 < 3 || n%7 == 5 }},
		"below a domain": {Search{Condition: Condition{Domains: []string{"*.a.test"}}}, func(_ apply.Record, n int) bool { return n%7 == 1 || n%7 == 2 || n%7 == 5 }},
		"a name, at length": {Search{Condition: Condition{Domains: []string{"www.a.test", "nota.test"}}, Long: true},
			func(_ apply.Record, n int) bool { return slices.Contains([]int{1, 2, 3, 5}, n%7) }},
		"method and key": {Search{Condition: Condition{Methods: []string{"dns-01"}, KeyTypes: []string{"p256", "rsa"}}},
			func(_ apply.Record, n int) bool { return n%5 == 0 && n%11 < 4 }},
		"operators": {Search{Condition: Condition{Validators: []int{2}, Doors: []int{1, 3}}},
			func(r apply.Record, _ int) bool { return r.Validators.Has(2) && r.Door != 2 }},
		"one slice": {Search{Condition: Condition{From: times[last-2], To: times[last]}}, func(_ apply.Record, n int) bool { return times[n].Equal(times[last-2]) }},
	} {
		var want []uint64
		for n, r := range all {
			if c.picks(r, n) {
				want = append(want, r.Index)
			}
		}
		if got, notes, err := find(t, script, c.Search); err != nil || !slices.Equal(got, want) || len(want) == 0 {
			t.Errorf("%s: it finds %d entries, want %d: %v, %s", name, len(got), len(want), err, notes)
		}
	}
	for range script.Policy.Lifetime + 1 {
		script.Close()
	}
	if got, notes, err := find(t, script, Search{Condition: Condition{From: times[3], To: times[3].Add(time.Millisecond)}}); err != nil ||
		len(got) != partTiles*256+304 || !strings.Contains(notes, "the whole of those batches") {
		t.Errorf("with the slices' times gone, it finds %d entries: %v, %s", len(got), err, notes)
	}
}

type evidence struct {
	seen []*observe.Observation
	kept chan struct{}
}

func (e evidence) Evidence() (uint64, []*observe.Observation) { return 0, e.seen }
func (e evidence) Kept()                                      { close(e.kept) }

// observeAll stores evidence for orders of batch 0.
func observeAll(t *testing.T, script *originstest.Script, seen ...*observe.Observation) {
	dir := datadir.Layout(script.Data).Observations
	logtest.Must(t, os.MkdirAll(dir, 0o700))
	w, err := observe.Open(nil, dir, script.Policy, 1<<20, func(string) uint64 { return 0 }, slog.New(slog.DiscardHandler))
	logtest.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	yes := evidence{seen, make(chan struct{})}
	w.Keep(yes)
	go func() { <-yes.kept; stop() }()
	w.Run(ctx)
}

func TestFindTellsACMEChallengesByItsObservationsOrSaysThatItCannot(t *testing.T) {
	script := newScript(t)
	old := script.Earlier(window.Format2, order(script, "old.test"))
	script.Close()
	var indexes []uint64
	var seen []*observe.Observation
	for _, attempts := range [][]observe.Observation{
		{{Method: "http-01"}, {Method: "dns-01"}},
		{{Method: "dns-01"}, {Method: "http-01", Problem: "connection"}, {Method: "http-01", CAAOnly: true}},
		{{Method: "dns-01", Records: []string{`"method":"http-01"`}}},
		nil,
	} {
		r := order(script, "a.test")
		r.Batch, r.Method, r.Salt = 0, request.ACME, []byte(rand.Text())
		indexes = append(indexes, script.Enter(r))
		for _, o := range attempts {
			o.Order, o.Name = r.OrderID(script.Policy), "a.test"
			seen = append(seen, &o)
		}
	}
	observeAll(t, script, seen...)
	for method, c := range map[string]struct {
		want    []uint64
		unknown int
	}{"http-01": {indexes[:1], 2}, "dns-01": {indexes[:3], 2}, "acme": {indexes, 1}} {
		got, _, err := find(t, script, Search{Condition: Condition{Methods: []string{method}}})
		if !slices.Equal(got, c.want) || !strings.Contains(fmt.Sprint(err), fmt.Sprintf("cannot judge %d entries", c.unknown)) {
			t.Errorf("%s: it finds %v, want %v, and not %d: %v", method, got, c.want, old, err)
		}
	}
}

func TestFindNamesABadCondition(t *testing.T) {
	script, now := newScript(t), time.Now()
	for phrase, c := range map[string]Condition{
		"--domain":      {Domains: []string{""}},
		"tls-alpn-01":   {Methods: []string{"http"}},
		"ml-dsa-44":     {KeyTypes: []string{"dsa"}},
		"an operator 8": {Validators: []int{8}},
		"operator -1":   {Doors: []int{-1}},
		"is not after":  {From: now, To: now},
		"account's URL": {Accounts: []string{"https://ca.test/acme/account/short"}},
	} {
		if _, _, err := find(t, script, Search{Condition: c}); !strings.Contains(fmt.Sprint(err), phrase) {
			t.Errorf("got %v, want %q", err, phrase)
		}
	}
}

// Each request has two names, and keys of the size of RSA's.
func BenchmarkFind(b *testing.B) {
	script := newScript(b)
	key := slices.Concat([]byte("\x30\x82\x01\x22\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00\x03\x82\x01\x0f\x00\x30\x82\x01\x0a\x02\x82\x01\x01\x00\xc1"),
		make([]byte, 254), []byte("\x01\x02\x03\x01\x00\x01"))
	for n := 0; n < *benchEntries; {
		records := make([]apply.Record, 2500)
		for i := range records {
			name := fmt.Sprintf("site%d.test", n+i)
			rand.Read(key[40:280])
			q := &request.Request{Batch: script.State.Batch(), Method: request.HTTP01, Account: slices.Clone(key), Key: slices.Clone(key), Names: []string{name, "www." + name}}
			records[i] = apply.Record{Request: q, Door: 1, Validators: script.Policy.Members()}
		}
		script.EnterAll(records...)
		if n += len(records); n%250_000 == 0 {
			script.Close()
		}
	}
	b.Run("one entry", func(b *testing.B) {
		var scattered []revocation.Range
		for n := 0; n < *benchEntries; n += 2 {
			scattered = append(scattered, revocation.One(uint64(n)))
		}
		logtest.Must(b, trail.In(script.Data).Add(trail.Revocation, trail.OfDecision(&request.Decision{List: revocation.New(scattered, nil)}, 0)...))
		for b.Loop() {
			if e, err := ReadEntry(script.Policy, script.Data, 1000); err != nil || len(e.Decisions) != 1 {
				b.Fatal(e, err)
			}
		}
	})
	for name, q := range map[string]Search{"domain": {Condition: Condition{Domains: []string{"site7.test"}}}, "all": {}, "long": {Long: true}} {
		b.Run(name, func(b *testing.B) {
			q.Data, q.Out, q.Notes, q.Progress = script.Data, io.Discard, io.Discard, func(uint64, uint64) {}
			for b.Loop() {
				logtest.Must(b, q.Run(b.Context(), script.Policy))
			}
			b.ReportMetric(float64(*benchEntries*b.N)/b.Elapsed().Seconds(), "entries/s")
		})
	}
}
