//go:build drill

package statuspage

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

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

func newBrowser(t *testing.T, screen string, width int64) *browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program),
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

func (b *browser) lookUp(text string) {
	b.Helper()
	do(b, chromedp.SetValue(chromedp.CSS("textarea"), text))
	b.follow("button")
}

// see checks that the page has some words, is styled, and fits the screen.
func (b *browser) see(name string, phrases ...string) {
	b.Helper()
	text := b.eval("document.body.textContent")
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			b.Errorf("%s: no %q in: %s", name, phrase, text)
		}
	}
	got := b.eval(`[getComputedStyle(document.querySelector("main")).display, document.scripts.length,
		performance.getEntriesByType("resource").length, document.documentElement.scrollWidth > innerWidth]`)
	if got != "grid,0,0,false" {
		b.Errorf("%s: layout, scripts, assets and overflow are %s", name, got)
	}
	if *pictures != "" {
		if err := os.WriteFile(filepath.Join(*pictures, name+"-"+b.screen+".png"), do(b, chromedp.FullScreenshot(100)), 0o644); err != nil {
			b.Fatal(err)
		}
	}
}

// secondsLeft returns what the countdown shows.
func (b *browser) secondsLeft() int {
	var minutes, seconds int
	shown := b.eval(`getComputedStyle(document.querySelector(".countdown")).counterReset`)
	if _, err := fmt.Sscanf(shown, "minutes %d seconds %d", &minutes, &seconds); err != nil {
		b.Fatalf("the countdown is %q: %v", shown, err)
	}
	return 60*minutes + seconds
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

func TestInBrowser(t *testing.T) {
	issuer, r := fullWindow(t)
	statuses, _ := issuer.Status(t.Context(), r.ID(issuer.Policy))
	var strays atomic.Int32
	mux := http.NewServeMux()
	mux.Handle(Pattern, New(issuer.Store, issuer, time.Now))
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { strays.Add(1) })
	server := httptest.NewServer(mux)
	defer server.Close()

	for screen, width := range map[string]int64{"wide": 1200, "narrow": 360} {
		t.Run(screen, func(t *testing.T) {
			b := newBrowser(t, screen, width)
			most := time.Until(issuer.Policy.Close(340))
			do(b, chromedp.Navigate(server.URL))
			b.see("overview", "Up to date", "batch 4", "batch 339")
			if bars := b.eval(`document.querySelectorAll(".chart rect").length`); bars != strconv.Itoa(2*336) {
				t.Errorf("the charts have %s bars", bars)
			}
			first := b.secondsLeft()
			if least := time.Until(issuer.Policy.Close(340)); first < int(least.Seconds()) || first > int(most.Seconds())+1 {
				t.Errorf("the countdown shows %d s, between %v and %v", first, most, least)
			}
			for b.secondsLeft() >= first { // until it ticks, or the browser's time is up
				time.Sleep(100 * time.Millisecond)
			}

			b.lookUp(r.ID(issuer.Policy).String())
			b.see("request", "Valid", markup, "signed batch head")
			b.lookUp(asPEM("CERTIFICATE", statuses[0].Certificate))
			b.see("certificate", "Valid", "not a validator", "this entry")
			b.lookUp("Site3.test")
			b.see("name", "batch 339")
			b.follow("#older")
			b.follow("#hits a")
			b.see("entry", "Log entry", "site3.test")
		})
	}
	if n := strays.Load(); n > 0 {
		t.Errorf("the browser fetched %d other things", n)
	}
}
