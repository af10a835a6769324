package statuspage

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"html"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	everyone = issuertest.Everyone
	markup   = `</p><script>alert(1)</script>`
)

var ownScript = `<script type="module">` + script + "</script>"

// A fixture is a consortium after two batches. The first was an hour late. In the second, which took three
// seconds, operator 7 neither validated nor signed.
type fixture struct {
	*issuertest.Issuer
	first, issued, rejected, pending *request.Request
	certificate                      []byte
}

func newFixture(t testing.TB, template policy.Policy) *fixture {
	template.Start = time.Now().Truncate(time.Second).Add(-2*time.Hour - 2*time.Second)
	f := &fixture{Issuer: issuertest.New(t, template)}
	early := f.Requests(append(names(9), "*.wild.test")...)
	f.first = early[0]
	f.Judge(everyone, "", early...)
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

// submit posts the form, and follows the answer as a browser does.
func submit(page http.Handler, form url.Values) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(form.Encode()))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	page.ServeHTTP(w, r)
	if link := w.Header().Get("Location"); link != "" {
		w = httptest.NewRecorder()
		page.ServeHTTP(w, httptest.NewRequest(http.MethodGet, link[1:], nil))
	}
	return w
}

func asking(q string) url.Values { return url.Values{"q": {q}} }

// wantText checks the page's words, without its markup. A phrase after "!" must be absent.
func wantText(t *testing.T, w *httptest.ResponseRecorder, code int, phrases ...string) {
	t.Helper()
	_, body, _ := strings.Cut(strings.Replace(w.Body.String(), ownScript, "", 1), "<body")
	text := html.UnescapeString(strings.Join(strings.Fields(regexp.MustCompile(`<[^>]*>`).ReplaceAllString(body, " ")), " "))
	if w.Code != code || strings.Contains(body, "<script") {
		t.Errorf("status %d, want %d and no script: %s", w.Code, code, w.Body)
	}
	for _, phrase := range phrases {
		if absent, ok := strings.CutPrefix(phrase, "!"); strings.Contains(text, absent) == ok {
			t.Errorf("want %q in: %s", phrase, text)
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
	wantText(t, submit(New(Options{Store: l.Store, HTTP: &http.Client{Transport: &issuertest.Network{Policy: l.Policy()}}, Now: time.Now}), nil), 200, "The log has forked")
}

func TestOverview(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		empty := &consortium{Issuer: issuertest.New(t, policy.Policy{})}
		wantText(t, submit(empty.page(empty.Store, 0), nil), 200, "Mirror", "No batch is published here yet")

		f := newFixture(t, policy.Policy{})
		page := operatorPage(f.Issuer)
		wantText(t, submit(page, nil), 200, "Issuing normally", "A test consortium", "Newest batch: 1", "published within 3s. Entries: 2. Signed by 6 of 7",
			"✓ operator-6 ✗ operator-7 has not signed", "Live batches: 2, with 12 entries",
			"operator-7 up signed Batches 0 to 0, held up Batches 1 to 1 0% validated Batches 0 to 0 Batches 1 to 1 83%")
		f.Sign(everyone)
		time.Sleep(time.Hour)
		wantText(t, submit(page, nil), 200, "Issuing normally", "operator-7 up signed Batches 0 to 0, held up Batches 1 to 1 100%")
		time.Sleep(10 * time.Minute)
		wantText(t, submit(page, nil), 200, "Batch 2 is late It closed 10 minutes ago")
	})
}

func TestHeadlineKnowsBeforeABatchIsLate(t *testing.T) {
	set := issuertest.Set
	for name, c := range map[string]struct {
		down, apart, failing, short, liars policy.Set
		phrases                            []string
	}{
		"all up":           {phrases: []string{"Issuing normally", "2 can be lost"}},
		"two lie":          {liars: set(6, 7), phrases: []string{"Issuing normally"}},
		"one down":         {down: set(7), phrases: []string{"with 1 operator to spare", "Operator 7 is unreachable. 1 more can be lost."}},
		"two down":         {down: set(6, 7), phrases: []string{"no operator to spare", "Operators 6, 7 are unreachable"}},
		"three down":       {down: set(5, 6, 7), phrases: []string{"Issuance has stopped", "only 4 can take part", "Operators 5, 6, 7 are unreachable"}},
		"six down":         {down: set(2, 3, 4, 5, 6, 7), phrases: []string{"Issuance has stopped", "only 1 can take part"}},
		"a full disk":      {down: set(6, 7), failing: set(1), phrases: []string{"Issuance has stopped", "Operator 1 is failing"}},
		"three peers fail": {failing: set(5, 6, 7), phrases: []string{"Issuance has stopped", "Operator 6 says: its own disk is failing."}},
		"one is short":     {short: set(4), phrases: []string{"!normally", "Operator 4 is impaired. Operator 4 says: short of disk."}},
		"three are short":  {short: set(1, 4, 5), phrases: []string{"Issuance is at risk", "only 4 have nothing broken"}},
		"split":            {apart: set(1, 2, 3), phrases: []string{"Issuance has stopped", "no 5 can reach each other"}},
		"one is alone":     {apart: set(1), phrases: []string{"with 1 operator to spare", "Operator 1 is cut off"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, policy.Policy{})
				world := &consortium{Issuer: f.Issuer, down: c.down, apart: c.apart, failing: c.failing, short: c.short, liars: c.liars}
				wantText(t, submit(world.page(f.Store, 1), nil), 200, c.phrases...)
				wantText(t, submit(world.page(f.Store, 0), nil), 200, c.phrases...)
			})
		})
	}
	f := newFixture(t, policy.Policy{})
	wantText(t, submit((&consortium{Issuer: f.Issuer, down: everyone}).page(f.Store, 0), nil), 200, "No operator answers")
}

func TestLookUp(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	page, id := operatorPage(f.Issuer), func(r *request.Request) url.Values { return asking(r.ID(f.Policy).String()) }
	forged, certificate := strings.Replace(string(f.certificate), "issued.test", "forged.test", 1), asPEM("CERTIFICATE", f.certificate)
	site1 := []string{"513 batch 1 site1.test", "257 batch 0 site1.test"}
	for name, c := range map[string]struct {
		form    url.Values
		code    int
		phrases []string
	}{
		"issued": {id(f.issued), 200, []string{"Request Valid", "operator-6 yes signed", "operator-7 no not signed incorrectResponse: issued.test: " + markup, "this entry"}},
		"rejected": {id(f.rejected), 200, []string{
			"Rejected", "To fix: put up the challenge response for rejected.test", "send a new request", "operator-4 yes", "operator-5 no incorrectResponse",
		}},
		"pending":       {id(f.pending), 200, []string{"Pending", "pending.test", "due when batch 2 is published", "(in 60 minutes)"}},
		"request's URL": {asking("https://ca.test/v1/requests/" + strings.ToUpper(f.pending.ID(f.Policy).String())), 200, []string{"Pending"}},
		"as printed":    {asking(f.pending.ID(f.Policy).String() + "."), 200, []string{"Pending"}},
		"curly quotes":  {asking("“site1.test”,"), 200, site1},
		"unknown":       {asking(request.ID{}.String()), 404, []string{"No such request", "compromised is refused every time"}},
		"certificate":   {asking("Mine:\r\n" + certificate), 200, []string{"Certificate Valid", "operator-7 not a validator"}},
		"on one line":   {asking(strings.ReplaceAll(certificate+certificate, "\n", " ")), 200, []string{"Certificate Valid"}},
		"out of JSON":   {asking(strconv.Quote(certificate)), 200, []string{"Certificate Valid"}},
		"bare base64":   {asking(base64.StdEncoding.EncodeToString(f.certificate)), 200, []string{"Certificate Valid"}},
		"forged":        {asking(asPEM("CERTIFICATE", []byte(forged))), 200, []string{"Does not verify", "Claims to be for forged.test", "!this entry"}},
		"cut short":     {asking(certificate[:300]), 400, []string{"damaged or cut short"}},
		"CSR":           {asking(asPEM("CERTIFICATE REQUEST", []byte("0\x00"))), 400, []string{"signing request"}},
		"name":          {asking(" SITE1.test. "), 200, site1},
		"URL":           {asking("HTTPS://me:secret@Site1.test:8443/a%zz?next=http://b.test#c"), 200, site1},
		"no scheme":     {asking("site1.test/login?next=https://b.test"), 200, site1},
		"port":          {asking(`"site1.test:443"`), 200, site1},
		"Unicode URL":   {asking("https://bücher.test/ü"), 200, []string{"xn--bcher-kva.test No entry"}},
		"address":       {asking("https://[2001:db8::1]/"), 400, []string{"IP address"}},
		"wildcard":      {asking("www.wild.test"), 200, []string{"265 batch 0 *.wild.test"}},
		"part of name":  {asking("ite1.test"), 200, []string{"No entry for this name"}},
		"entry":         {asking("265"), 200, []string{"*.wild.test", "8 entries"}},
		"null entry":    {url.Values{"entry": {"266"}}, 404, []string{"No live batch"}},
		"markup":        {asking(markup), 400, []string{"cannot be looked up"}},
		"too long":      {asking(strings.Repeat("a", maxFormSize)), 413, []string{"too long"}},
	} {
		t.Run(name, func(t *testing.T) { wantText(t, submit(page, c.form), c.code, c.phrases...) })
	}
}

func TestPrivateKeyIsWarnedOfAndGoesNowhere(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	der, err := x509.MarshalPKCS8PrivateKey(issuertest.NewKey())
	logtest.Must(t, err)
	key, secret := asPEM("PRIVATE KEY", der), base64.StdEncoding.EncodeToString(der)
	for name, text := range map[string]string{
		"PKCS #8":             key,
		"on one line":         strings.ReplaceAll(key, "\n", ""),
		"after a certificate": asPEM("CERTIFICATE", f.certificate) + key,
		"with a long tail":    key + strings.Repeat("a", maxFormSize),
		"bare":                secret,
		"OpenSSH":             asPEM("OPENSSH PRIVATE KEY", der),
		"JWK":                 `{"kty": "OKP", "d": "` + secret + `"}`,
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(asking(text).Encode()))
		if operatorPage(f.Issuer).ServeHTTP(w, r); w.Header().Get("Location") != "./?mistake=private-key" {
			t.Errorf("%s: the answer has %v", name, w.Header())
		}
		wantText(t, submit(operatorPage(f.Issuer), asking(text)), 400, "private key, and it was sent", "not kept", "make a new key")
	}
}

// unusable publishes an entry of which only four validators sign.
func (f *fixture) unusable() *request.Request {
	r := f.Requests("unsigned.test")[0]
	f.Judge(issuertest.Set(1, 2, 3, 4, 7), "", r)
	f.Publish(issuertest.Set(1, 2, 3, 4, 5))
	return r
}

func TestEntryThatIsNotUsableDoesNotLookGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		time.Sleep(time.Hour)
		id, page := f.unusable().ID(f.Policy), (&consortium{Issuer: f.Issuer, down: issuertest.Set(7)}).page(f.Store, 1)
		statuses, _ := f.Status(t.Context(), id)
		for _, q := range []string{id.String(), fmt.Sprint(statuses[0].Entries[0].Index)} {
			wantText(t, submit(page, asking(q)), 200, "Not usable yet", "Yet to sign: operator-7 (unreachable)")
		}
		wantText(t, submit(page, asking("unsigned.test")), 200, "not usable yet")
		f.Sign(everyone)
		wantText(t, submit(page, asking("unsigned.test")), 200, "!not usable yet")
	})
}

func TestMirrorThatIsBehindSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		time.Sleep(2 * time.Minute)
		queries := []string{asPEM("CERTIFICATE", f.certificate), "issued.test", "512"}
		for _, down := range []policy.Set{issuertest.Set(1), everyone} {
			for _, store := range []*logstore.Store{copyOf(t, f.Store), copyOf(t, f.Store, 0)} {
				page := (&consortium{Issuer: f.Issuer, down: down}).page(store, 0)
				for i, q := range queries {
					wantText(t, submit(page, asking(q)), []int{200, 200, 503}[i], "This mirror is behind", "operator-2 operator-3", "!No entry", "!not verify")
				}
			}
		}
		world := &consortium{Issuer: f.Issuer}
		page := world.page(copyOf(t, f.Store, 0), 0)
		wantText(t, submit(page, nil), 200, "This mirror is behind This mirror has the batches up to 0, and batch 1 is published. Issuing normally.")
		wantText(t, submit(page, asking(f.issued.ID(f.Policy).String())), 200, "This mirror is behind", "included in batch 1")
		if body := submit(page, asking("issued.test")).Body.String(); !strings.Contains(body, f.Policy.Operator(2).URL+"/?q=issued.test") {
			t.Errorf("no link asks the same elsewhere: %s", body)
		}
		old, _ := f.Status(t.Context(), f.first.ID(f.Policy))
		for _, q := range []url.Values{asking(asPEM("CERTIFICATE", old[0].Certificate)), asking("257"), {"q": {"site1.test"}, "before": {"300"}}} {
			wantText(t, submit(page, q), 200, "This mirror is behind", "revo", "!Certificate Valid", "!signed by its validators")
		}
		wantText(t, submit(world.page(copyOf(t, f.Store, 1), 0), asking("site2.test")), 200, "This mirror is behind", "yet to copy 1 live batch")
	})
}

func TestMirrorFindsAnOperatorThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, set := newFixture(t, policy.Policy{}), issuertest.Set
		for _, world := range []*consortium{{down: set(1, 2, 3, 4, 5, 6)}, {hung: set(1, 2, 3, 4), liars: set(5, 6)}} {
			world.Issuer = f.Issuer
			for range 5 {
				wantText(t, submit(world.page(f.Store, 0), asking(f.rejected.ID(f.Policy).String())), 200, "Rejected", "as reported by operator-7")
			}
		}
		unknown := asking(request.ID{}.String())
		wantText(t, submit((&consortium{Issuer: f.Issuer}).page(f.Store, 0), unknown), 404, "No such request")
		wantText(t, submit((&consortium{Issuer: f.Issuer, down: everyone}).page(f.Store, 0), unknown), 503, "No operator can answer")
	})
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
	index, err := nameindex.Open(t.TempDir(), true, issuer.Store, logtest.Logger(t))
	logtest.Must(t, err)
	go func() { _ = index.Run(t.Context()) }()
	logtest.Eventually(t, "all is indexed", func() bool {
		_, ok := index.Bundles(0, issuer.Store.Latest().Batches[0])
		return ok
	})
	one := newSearcher(Options{Store: issuer.Store, Names: index})
	one.pageBundles = 3
	if found, err := one.search(t.Context(), "site2.test", math.MaxUint64); err != nil || len(found.Hits) != 3 || found.Before != 0 {
		t.Errorf("with the index, three bundles give %+v, %v", found, err)
	}
	for i, bundles := range []int{1, 2, pageBundles, 1, pageBundles} {
		s := newSearcher(Options{Store: issuer.Store, Names: []*nameindex.Index{nil, index}[i/3]})
		s.pageBundles = bundles
		var got []uint64
		for before := uint64(math.MaxUint64); before > 0; {
			found, err := s.search(t.Context(), "same.test", before)
			if err != nil || found.Unread > 0 || found.left < 0 {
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
		s := newSearcher(Options{Store: f.Store})
		s.budget.ReserveN(time.Now(), limit.SearchBundles.Most)
		if found, err := s.search(t.Context(), "a.test", math.MaxUint64); err != nil || found.left > shortPage {
			t.Errorf("with no budget, a search gives %+v, %v", found, err)
		}
		page := operatorPage(f.Issuer)
		for range limit.LookUps.Most {
			submit(page, asking("?"))
		}
		wantText(t, submit(page, asking("?")), http.StatusTooManyRequests)
		wantText(t, submit(page, nil), http.StatusOK, "Issuing normally")
		time.Sleep(time.Second)
		wantText(t, submit(page, asking("a.test")), http.StatusOK)
	})
}

func FuzzLookUp(f *testing.F) {
	fix := newFixture(f, policy.Policy{})
	f.Add(asPEM("CERTIFICATE", fix.certificate), "")
	f.Add("https://site1.test/", "257")
	f.Add(markup, markup)
	f.Fuzz(func(t *testing.T, q, before string) {
		w := submit(operatorPage(fix.Issuer), url.Values{"q": {q}, "before": {before}})
		if w.Code >= 500 || strings.Count(w.Body.String(), "<script") != 1 {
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
			if found, err := newSearcher(Options{Store: issuer.Store}).search(b.Context(), "site7.test", math.MaxUint64); err != nil || len(found.Hits) != 1 {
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
