//go:build drill

package statuspage

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/lantern-trust/lantern/internal/lab/machine"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var pictures = flag.String("pictures", "", "a `directory` for a screenshot of each page")

// A browser is one tab of headless Chromium.
type browser struct {
	*testing.T
	ctx    context.Context
	screen string
}

func newBrowser(t *testing.T, screen string, width int64, flags ...chromedp.ExecAllocatorOption) *browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		machine.Lacks(t, "chromium")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], flags), chromedp.ExecPath(program),
		chromedp.NoSandbox, chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := &browser{T: t, ctx: ctx, screen: screen}
	do(b, chromedp.EmulateViewport(width, 600))
	return b
}

func do[T any](b *browser, action chromedp.Action[T]) T {
	b.Helper()
	value, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.Fatal(err)
	}
	return value
}

func (b *browser) eval(expression string) string {
	b.Helper()
	return do(b, chromedp.Evaluate[string]("String("+expression+")"))
}

func (b *browser) follow(selector string) {
	b.Helper()
	if _, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
		b.Fatal(err)
	}
}

// lookUp pastes text into the box, and presses Enter.
func (b *browser) lookUp(text string) {
	b.Helper()
	b.paste(text)
	if _, err := chromedp.RunResponse(b.ctx, chromedp.KeyEvent(kb.Enter)); err != nil {
		b.Fatal(err)
	}
}

func (b *browser) paste(text string) {
	b.Helper()
	quoted, _ := json.Marshal(text)
	b.eval(fmt.Sprintf(`(document.querySelector("input").select(), document.querySelector("input").focus(), document.execCommand("insertText", false, %s))`, quoted))
}

// await waits until the page shows some words, or the browser's time is up.
func (b *browser) await(phrase string) {
	b.Helper()
	for b.ctx.Err() == nil {
		// It fails while a page is being replaced.
		if text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")); strings.Contains(text, phrase) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	b.Fatalf("the page never showed %q", phrase)
}

// see checks that the page has some words, is styled, and fits the screen.
func (b *browser) see(name string, phrases ...string) {
	b.Helper()
	text := b.eval("document.body.innerText")
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			b.Errorf("%s: no %q in: %s", name, phrase, text)
		}
	}
	got := b.eval(`[getComputedStyle(document.querySelector("main")).display, document.scripts.length,
		performance.getEntriesByType("resource").filter(r => r.initiatorType != "fetch").length, document.documentElement.scrollWidth > innerWidth]`)
	if got != "grid,1,0,false" {
		b.Errorf("%s: layout, scripts, assets and overflow are %s", name, got)
	}
	if *pictures != "" {
		if err := os.WriteFile(filepath.Join(*pictures, name+"-"+b.screen+".png"), do(b, chromedp.FullScreenshot(100)), 0o644); err != nil {
			b.Fatal(err)
		}
	}
}

// onScreens runs a test at a desk's width and at a phone's.
func onScreens(t *testing.T, test func(*browser)) {
	t.Parallel()
	for screen, width := range map[string]int64{"wide": 1200, "narrow": 360} {
		t.Run(screen, func(t *testing.T) {
			t.Parallel()
			test(newBrowser(t, screen, width))
		})
	}
}

// fullWindow returns a log that has rolled past one window, and a request that
// operator 7 said no to.
func fullWindow(t *testing.T) (*issuertest.Issuer, *request.Request) {
	const batches = 340
	issuer := issuertest.New(t, policy.Policy{Start: time.Now().Truncate(time.Second).Add(-batches*time.Hour - 20*time.Minute)})
	for n := range batches - 1 {
		present := everyone
		if n/20 == 7 {
			present &^= issuertest.Set(3)
		}
		issuer.Judge(present, "", issuer.Requests(names(n%24)...)...)
		issuer.Publish(present)
	}
	r := issuer.Requests(strings.Repeat("long", 15) + ".example.test")[0]
	issuer.Judge(everyone, "", issuer.Requests(names(300)...)...)
	issuer.Judge(everyone&^issuertest.Set(7), markup, r)
	issuer.Judge(everyone, "", issuer.Requests(names(300)...)...)
	issuer.Publish(everyone)
	return issuer, r
}

func TestLookUpsInBrowser(t *testing.T) {
	issuer, r := fullWindow(t)
	statuses, _ := issuer.Status(t.Context(), r.ID(issuer.Policy))
	var strays atomic.Int32
	mux := http.NewServeMux()
	mux.Handle(Pattern, operatorPage(issuer))
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { strays.Add(1) })
	url := logtest.Serve(t, mux)
	var many []string
	for i := range request.MaxNames {
		many = append(many, fmt.Sprintf("%s%03d.test", strings.Repeat("a", 50), i))
	}
	large := policytest.NewCA(policy.Policy{}).Issue(policytest.Subject{Key: r.Key, Names: many, Validators: everyone})[0]

	onScreens(t, func(b *browser) {
		do(b, chromedp.Navigate(url))
		b.await(" ago")
		b.see("overview", "Issuing normally", "Newest batch: 339", "✓ operator-7", "batch 4")
		if b.eval(`document.querySelector(".signers").getBoundingClientRect().bottom < innerHeight`) != "true" {
			b.Error("the newest batch's signers are not on the first screen")
		}
		if bars := b.eval(`document.querySelectorAll(".chart rect").length`); bars != strconv.Itoa(2*maxBars) {
			b.Errorf("the charts have %s bars", bars)
		}
		countdown := func() string { return b.eval(`document.getElementById("countdown").textContent`) }
		for first := countdown(); countdown() == first; { // until it ticks, or the browser's time is up
			time.Sleep(100 * time.Millisecond)
		}

		steps := []struct {
			name, text string
			phrases    []string
		}{
			{"request", r.ID(issuer.Policy).String(), []string{markup, "Valid", "signed batch head"}},
			{"certificate", asPEM("CERTIFICATE", statuses[0].Certificate), []string{"not a validator", "Valid", "this entry"}},
			{"large", asPEM("CERTIFICATE", large), []string{many[99]}}, // too long for a link
			{"key", asPEM("PRIVATE KEY", []byte("secret")), []string{"it was sent to this server", "not kept"}},
			{"name", "https://Site3.test/a/page", []string{"Search older entries", "batch 339"}},
		}
		for _, step := range steps {
			b.lookUp(step.text)
			b.await(step.phrases[0])
			b.see(step.name, step.phrases...)
		}
		b.follow("#older")
		b.follow("#hits a")
		b.see("entry", "Log entry", "site3.test")
		b.eval("history.go(-2)")
		for _, step := range slices.Backward(steps) {
			b.await(step.phrases[0])
			b.eval("history.back()")
		}
		b.await("Newest batch")
		if n := strays.Load(); n > 0 {
			b.Errorf("the browser fetched %d other things", n)
		}
	})
}

func TestOpenTabFollowsOrShowsItsAge(t *testing.T) {
	onScreens(t, func(b *browser) {
		world := &consortium{Issuer: newFixture(b.T, policy.Policy{}).Issuer}
		server := httptest.NewServer(world.page(world.Store, 1))
		defer server.Close()
		do(b, chromedp.Navigate(server.URL))
		b.lookUp("not a name")
		b.await(" ago")
		if typed := b.eval(`document.querySelector("input").value`); typed != "not a name" {
			b.Errorf("after a typo, the box has %q", typed)
		}
		do(b, chromedp.Navigate(server.URL))
		b.paste("half.typ")
		b.eval(`document.querySelector(".operator a").focus()`)
		world.set(&world.down, 5, 6, 7)
		b.await("Issuance has stopped")
		b.see("stopped", "Operators 5, 6, 7 are unreachable")
		if focused := b.eval("document.activeElement.textContent"); focused != "operator-1" {
			b.Errorf("after a refresh, the focus is on %.40q", focused)
		}
		world.set(&world.down, 7)
		b.await("1 more can be lost")
		b.see("one-down")
		world.set(&world.offering, 1)
		b.await("Amendment 1 is submitted")
		b.see("submitted", "Operator 7 (operator-7) leaves.")
		server.Close()
		b.await("This page is out of date")
		b.see("stale", " s ago")
		if typed := b.eval(`document.querySelector("input").value`); typed != "half.typ" {
			b.Errorf("the box has %q", typed)
		}
	})
}

func TestMirrorInBrowser(t *testing.T) {
	onScreens(t, func(b *browser) {
		f := newFixture(b.T, policy.Policy{})
		world := &consortium{Issuer: f.Issuer, down: issuertest.Set(1, 7)}
		do(b, chromedp.Navigate(logtest.Serve(b.T, world.page(copyOf(b.T, f.Store, 0), 0))))
		b.lookUp(asPEM("CERTIFICATE", f.certificate))
		b.see("behind", "This mirror is behind", "Ask an operator: operator-2")
		b.lookUp(f.rejected.ID(f.Policy).String())
		b.see("rejected", "Rejected", "To fix:")
		b.lookUp(f.pending.ID(f.Policy).String())
		b.see("pending", "Pending", "The certificate is due")

		id := f.unusable().ID(f.Policy)
		do(b, chromedp.Navigate(logtest.Serve(b.T, world.page(f.Store, 0))))
		b.lookUp(id.String())
		b.see("unusable", "Not usable yet", "Yet to sign: operator-7")
	})
}

// An answer that is too long for an address is the one kind that the browser keeps.
func TestLongAnswerFollowsAndKeepsItsAge(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t, "wide", 1200, chromedp.Flag("disable-back-forward-cache", true)), newFixture(t, policy.Policy{})
	world := &consortium{Issuer: f.Issuer}
	var many []string
	for i := range request.MaxNames {
		many = append(many, fmt.Sprintf("%s%03d.test", strings.Repeat("a", 50), i))
	}
	large := policytest.NewCA(policy.Policy{}).Issue(policytest.Subject{Key: f.issued.Key, Names: many, Validators: everyone})[0]
	do(b, chromedp.Navigate(logtest.Serve(t, world.page(f.Store, 0))))
	b.lookUp(asPEM("CERTIFICATE", large))
	b.await(", 4 s ago")
	b.lookUp("site1.test")
	b.await("Searched batches")
	b.eval("history.back()")
	b.await(many[99])
	b.await(" s ago")
	if age, _ := strconv.Atoi(b.eval(`document.getElementById("age").textContent.match(/\d+/)`)); age < 4 {
		t.Errorf("after Back, the answer is said to be %d s old", age)
	}
	world.set(&world.down, 5, 6, 7)
	b.await("Issuance has stopped")
	b.see("followed", many[99])
}

func TestAMirrorSendsALongCertificateOnInBrowser(t *testing.T) {
	onScreens(t, func(b *browser) {
		operator := httptest.NewUnstartedServer(nil)
		defer operator.Close()
		f := newFixture(b.T, policy.Policy{Operators: []policy.Operator{{URL: "http://" + operator.Listener.Addr().String()}}})
		world := &consortium{Issuer: f.Issuer}
		operator.Config.Handler = world.page(f.Store, 1)
		operator.Start()
		var many []string
		for i := range request.MaxNames {
			many = append(many, fmt.Sprintf("%s%03d.test", strings.Repeat("a", 50), i))
		}
		ca := policytest.NewCA(policy.Policy{Start: f.Policy.Start})
		ca.Issue()
		large := ca.Issue(policytest.Subject{Key: f.issued.Key, Names: many, Validators: everyone})[0]
		do(b, chromedp.Navigate(logtest.Serve(b.T, world.page(copyOf(b.T, f.Store, 0), 0))))
		b.lookUp(asPEM("CERTIFICATE", large))
		b.see("long", "This mirror is behind", "Ask an operator:")
		b.follow("#result .elsewhere button")
		b.see("sent-on", "Lantern operator-1", many[99])
	})
}
