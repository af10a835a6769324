package statuspage

import (
	"encoding/pem"
	"fmt"
	"html"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	everyone = issuertest.Everyone
	markup   = `</p><script>alert(1)</script>`
)

// A fixture is a consortium after two batches. In the second, which took three
// seconds, operator 7 neither validated nor signed.
type fixture struct {
	*issuertest.Issuer
	issued, rejected, pending *request.Request
	certificate               []byte
}

func newFixture(t testing.TB, template policy.Policy) *fixture {
	template.Start = time.Now().Truncate(time.Second).Add(-2*time.Hour - 2*time.Second)
	f := &fixture{Issuer: issuertest.New(t, template)}
	f.Judge(everyone, "", f.Requests(append(names(9), "*.wild.test")...)...)
	f.Publish(everyone)
	reqs := f.Requests("issued.test", "rejected.test", "pending.test", "site1.test")
	f.issued, f.rejected, f.pending = reqs[0], reqs[1], reqs[2]
	f.Judge(everyone&^issuertest.Set(7), markup, f.issued, reqs[3])
	f.Judge(issuertest.Set(1, 2, 3, 4), markup, f.rejected)
	f.Publish(everyone &^ issuertest.Set(7))
	f.Judge(everyone, "", f.pending)
	statuses, _ := f.Status(t.Context(), f.issued.ID(f.Policy))
	f.certificate = statuses[0].Certificate
	return f
}

func names(n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf("site%d.test", i)
	}
	return names
}

func asPEM(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func submit(page http.Handler, form url.Values) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(form.Encode()))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	page.ServeHTTP(w, r)
	return w
}

func query(q string) url.Values { return url.Values{"q": {q}} }

// wantText checks the page's words, without its markup.
func wantText(t *testing.T, w *httptest.ResponseRecorder, code int, phrases ...string) {
	t.Helper()
	_, body, _ := strings.Cut(w.Body.String(), "<body>")
	text := html.UnescapeString(strings.Join(strings.Fields(regexp.MustCompile(`<[^>]*>`).ReplaceAllString(body, " ")), " "))
	if w.Code != code || strings.Contains(body, "<script") {
		t.Errorf("status %d, want %d and no script: %s", w.Code, code, w.Body)
	}
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("no %q in: %s", phrase, text)
		}
	}
}

func TestAForkIsShown(t *testing.T) {
	l := logtest.New(t, 1)
	fork := l.Fork()
	l.Append(1, everyone)
	fork.Append(1, everyone)
	if l.Publish(fork.Latest()) == nil {
		t.Fatal("the store took both sides")
	}
	wantText(t, submit(New(l.Store, nil, time.Now), nil), 200, "The log has forked")
}

func TestOverview(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		empty := issuertest.New(t, policy.Policy{})
		wantText(t, submit(New(empty.Store, nil, time.Now), nil), 200, "Mirror", "none yet")

		f := newFixture(t, policy.Policy{})
		page := New(f.Store, f, time.Now)
		wantText(t, submit(page, nil), 200, "Up to date", "A test consortium", "Newest batch 1 entries: 2", "Published within 3s", "Live entries 12",
			"operator-7 up signed Batches 0 to 0 Batches 1 to 1 50% validated Batches 0 to 0 Batches 1 to 1 83%")
		f.Sign(everyone)
		wantText(t, submit(page, nil), 200, "operator-7 up signed Batches 0 to 1 100%")
		time.Sleep(time.Hour)
		wantText(t, submit(page, nil), 200, "Waiting for batch 2")
		time.Sleep(10 * time.Minute)
		wantText(t, submit(page, nil), 200, "Late: batch 2 closed 10m2s ago")
	})
}

func TestLookUp(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	page, id := New(f.Store, f, time.Now), func(r *request.Request) url.Values { return query(r.ID(f.Policy).String()) }
	forged := strings.Replace(string(f.certificate), "issued.test", "forged.test", 1)
	for name, c := range map[string]struct {
		form    url.Values
		code    int
		phrases []string
	}{
		"issued":       {id(f.issued), 200, []string{"Request Valid", "operator-6 yes signed", "operator-7 no not signed incorrectResponse: issued.test: " + markup, "this entry"}},
		"rejected":     {id(f.rejected), 200, []string{"Rejected", "operator-4 yes", "operator-5 no incorrectResponse"}},
		"pending":      {id(f.pending), 200, []string{"Pending", "pending.test"}},
		"unknown":      {query(request.ID{}.String()), 404, []string{"does not know"}},
		"certificate":  {query("Mine:\r\n" + asPEM("CERTIFICATE", f.certificate)), 200, []string{"Certificate Valid", "operator-7 not a validator"}},
		"forged":       {query(asPEM("CERTIFICATE", []byte(forged))), 200, []string{"Does not verify", "Claims to be for forged.test As of"}},
		"other CA's":   {query(asPEM("CERTIFICATE", []byte("0\x00"))), 400, []string{"not a Lantern certificate"}},
		"private key":  {query(asPEM("PRIVATE KEY", []byte("secret"))), 400, []string{"PRIVATE KEY"}},
		"name":         {query(" SITE1.test. "), 200, []string{"513 batch 1 site1.test", "257 batch 0 site1.test"}},
		"wildcard":     {query("www.wild.test"), 200, []string{"265 batch 0 *.wild.test"}},
		"part of name": {query("ite1.test"), 200, []string{"No entry for this name."}},
		"entry":        {url.Values{"entry": {"265"}}, 200, []string{"*.wild.test", "8 entries"}},
		"null entry":   {url.Values{"entry": {"266"}}, 404, []string{"No live batch"}},
		"markup":       {query(markup), 400, []string{"not a DNS name"}},
		"too long":     {query(strings.Repeat("a", maxFormSize)), 413, []string{"too long"}},
	} {
		t.Run(name, func(t *testing.T) { wantText(t, submit(page, c.form), c.code, c.phrases...) })
	}
}

func TestMirrorAsksOperators(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	defer server.Close()
	var template policy.Policy
	for n := range issuertest.Operators {
		template.Operators = append(template.Operators, policy.Operator{URL: fmt.Sprintf("http://%s/%d", server.Listener.Addr(), n+1)})
	}
	f, mux := newFixture(t, template), http.NewServeMux()
	for _, prefix := range []string{"/3", "/4", "/5", "/6", "/7"} { // 1 and 2 are broken
		mux.Handle(prefix+"/", http.StripPrefix(prefix, f.Serve(f)))
	}
	server.Config.Handler = mux
	server.Start()
	page := New(f.Store, nil, time.Now)
	for range 10 {
		wantText(t, submit(page, query(f.rejected.ID(f.Policy).String())), 200, "Rejected", "as reported by operator-")
	}
}

func TestDrawingLeadsToHead(t *testing.T) {
	var leaves []mtc.Hash
	for size := range uint64(40) {
		leaves = append(leaves, mtc.LeafHash([]byte{byte(size)}))
		tree := mtc.NewTree(slices.Clone(leaves))
		head := mtc.Subtree{Start: 512, End: 513 + size, Hash: tree.Root()}
		for i := range leaves {
			if d := draw([]byte{byte(i)}, head.Start+uint64(i), head, tree.Proof(i)); d.Head != head.Hash {
				t.Fatalf("entry %d of %d is drawn under another head", i, len(leaves))
			}
		}
	}
}

func TestSearchPages(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{})
	for range 3 {
		all := names(600)
		for i := range 25 {
			all[i*i] = "same.test"
		}
		issuer.Judge(everyone, "", issuer.Requests(all...)...)
		issuer.Publish(everyone)
	}
	for _, bundles := range []int{1, 2, pageBundles} {
		s := newSearcher(issuer.Store)
		s.pageBundles = bundles
		var got []uint64
		for before := uint64(math.MaxUint64); before > 0; {
			found, err := s.search(t.Context(), "same.test", before)
			if err != nil || found.Unread > 0 || found.bundles > bundles {
				t.Fatalf("%+v, %v", found, err)
			}
			for _, h := range found.Hits {
				got = append(got, h.Index)
			}
			before = found.Before
		}
		if slices.Reverse(got); len(got) != 75 || !slices.IsSorted(got) || len(slices.Compact(got)) != 75 {
			t.Errorf("pages of %d bundles found %v", bundles, got)
		}
	}
}

func TestLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		s := newSearcher(f.Store)
		s.budget.ReserveN(time.Now(), bundleBurst)
		if _, err := s.search(t.Context(), "a.test", math.MaxUint64); err == nil {
			t.Error("a search ran with no budget")
		}
		page := New(f.Store, nil, time.Now)
		for range pageBurst {
			submit(page, query("?"))
		}
		wantText(t, submit(page, nil), http.StatusTooManyRequests)
		time.Sleep(time.Second)
		wantText(t, submit(page, nil), http.StatusOK)
	})
}

func FuzzLookUp(f *testing.F) {
	fix := newFixture(f, policy.Policy{})
	f.Add(asPEM("CERTIFICATE", fix.certificate), "")
	f.Add("site1.test", "257")
	f.Add(markup, markup)
	f.Fuzz(func(t *testing.T, q, before string) {
		w := submit(New(fix.Store, fix, time.Now), url.Values{"q": {q}, "before": {before}})
		if w.Code >= 500 || strings.Contains(w.Body.String(), "<script") {
			t.Errorf("status %d: %s", w.Code, w.Body)
		}
	})
}

// BenchmarkFullBatch measures the page over one batch of 250,000 entries.
func BenchmarkFullBatch(b *testing.B) {
	issuer := issuertest.New(b, policy.Policy{})
	issuer.Judge(everyone, "", issuer.Requests(names(250_000)...)...)
	issuer.Publish(everyone)
	b.Run("search", func(b *testing.B) {
		for b.Loop() {
			if found, err := newSearcher(issuer.Store).search(b.Context(), "site7.test", math.MaxUint64); err != nil || len(found.Hits) != 1 {
				b.Fatal(found, err)
			}
		}
	})
	b.Run("summary", func(b *testing.B) {
		for b.Loop() {
			(&history{store: issuer.Store}).of(issuer.Store.Latest())
		}
	})
}
