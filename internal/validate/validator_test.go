package validate

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/request"
)

func TestRulesComeBeforeTheNetwork(t *testing.T) {
	t.Parallel()
	rejected := func(detail string, name uint8) outcome {
		return outcome{problem: request.RejectedIdentifier, detail: detail, name: name}
	}
	for name, c := range map[string]struct {
		edit func(*request.Request)
		want outcome
	}{
		"one bad name":            {func(r *request.Request) { r.Names = append(r.Names, "b.internal") }, rejected("public top-level", 1)},
		"wildcard by http-01":     {func(r *request.Request) { r.Names[0] = "*.a.test" }, rejected("only by dns-01", 0)},
		"wildcard by tls-alpn-01": {func(r *request.Request) { r.Names[0], r.Method = "*.a.test", request.TLSALPN01 }, rejected("only by dns-01", 0)},
		"the account's key":       {func(r *request.Request) { r.Key = r.Account }, outcome{problem: request.BadPublicKey, detail: "account key"}},
		"no key":                  {func(r *request.Request) { r.Key = []byte{0} }, outcome{problem: request.BadPublicKey}},
		"no account":              {func(r *request.Request) { r.Account = []byte{0} }, outcome{problem: request.BadPublicKey}},
		"no names":                {func(r *request.Request) { r.Names = nil }, outcome{problem: request.Malformed}},
		"101 names":               {func(r *request.Request) { r.Names = slices.Repeat(r.Names, 101) }, outcome{problem: request.Malformed, detail: "100"}},
		"no challenge":            {func(r *request.Request) { r.Method = request.ACME }, outcome{problem: request.Malformed, detail: "method"}},
	} {
		run(t, name, func(w *world) {
			r := w.honestSites("a.test")
			c.edit(r)
			w.check(r, c.want)
			if dials := w.dials(); len(dials) > 0 {
				w.Errorf("dialed %v", dials)
			}
		})
	}
}

// failFirst answers n requests with bad, and the rest with good.
func failFirst(n int32, bad, good http.HandlerFunc) http.HandlerFunc {
	var calls atomic.Int32
	return func(out http.ResponseWriter, in *http.Request) {
		if calls.Add(1) <= n {
			bad(out, in)
		} else {
			good(out, in)
		}
	}
}

func TestRetries(t *testing.T) {
	t.Parallel()
	run(t, "the last attempt passes, and only its name is retried", func(w *world) {
		r := w.honestSites("a.test", "b.test")
		const repeats = 2 // one in advance, and one for the name that passes
		w.serve("b.test", failFirst(repeats+maxFailures-1, reply(502, ""), w.honest(r, "b.test")))
		w.check(r, outcome{retried: true})
		if n := len(w.dials()); n != 1+repeats+maxFailures {
			w.Errorf("%d connections", n)
		}
	})
	run(t, "a forgotten client costs one name's attempts", func(w *world) {
		w.route(siteAddress, failWith(syscall.ECONNREFUSED))
		w.check(w.honestSites("a.test", "b.test", "c.test"), outcome{problem: request.Connection, detail: "192.0.2.1:80: connection refused", retried: true})
		if n := len(w.dials()); n != maxFailures {
			w.Errorf("%d connections", n)
		}
	})
	run(t, "silence", func(w *world) {
		w.config.Timeout.Duration = 200 * time.Millisecond
		w.route(siteAddress, dropPackets)
		w.check(w.honestSites("a.test"), outcome{problem: request.Connection, detail: "firewall", retried: true})
	})
	run(t, "Retry-After is honoured", func(w *world) {
		r := w.honestSites("a.test")
		w.serve("a.test", failFirst(1, func(out http.ResponseWriter, _ *http.Request) {
			out.Header().Set("Retry-After", "86400")
			out.WriteHeader(http.StatusTooManyRequests)
		}, w.honest(r, "a.test")))
		began := time.Now()
		w.check(r, outcome{})
		if waited := time.Since(began); waited < w.policy.Period/2 {
			w.Errorf("came back after %v, before the longest pause allowed", waited)
		}
	})
	run(t, "checks that are too old are made again", func(w *world) {
		v, _ := w.start()
		r, c := w.honestSites("a.test"), make(verdicts, 1)
		o := &order{
			v: v, hash: r.OrderID(w.policy), names: r.Names, method: r.Method, thumbprint: w.thumbprint(r),
			timeout: patience, need: urgent, done: func(verdict request.Verdict) { c <- verdict },
		}
		first := o.begin()
		o.began = o.began.Add(-2 * maxSpread)
		first.enqueue()
		w.expect(c, outcome{})
		if n := len(w.dials()); n != 2 {
			w.Errorf("%d connections", n)
		}
	})
}

func TestNoVerdictWhileTheFaultIsOurs(t *testing.T) {
	t.Parallel()
	breakResolver := func(tamper func(*dns.Msg, bool) bool) func(*world, bool) {
		return func(w *world, broken bool) {
			w.change(func() {
				if w.tamper = nil; broken {
					w.tamper = tamper
				}
			})
		}
	}
	breakRoutes := func(err error) func(*world, bool) {
		return func(w *world, broken bool) {
			for i := range 255 {
				if w.route(fmt.Sprint("192.0.2.", i+1), nil); broken {
					w.route(fmt.Sprint("192.0.2.", i+1), failWith(err))
				}
			}
		}
	}
	const live = 4                            // sites that pass first
	const router = "a router loses its route" // which the other operators can mimic, so it must stop no request
	for name, set := range map[string]func(w *world, broken bool){
		"the resolver fails":     breakResolver(servfail),
		"the resolver is silent": breakResolver(silence),
		"a firewall closes":      breakRoutes(fmt.Errorf("%w: %w", guard.ErrBlocked, syscall.ENETUNREACH)),
		router:                   breakRoutes(syscall.ENETUNREACH),
	} {
		run(t, name, func(w *world) {
			w.config.Timeout.Duration = time.Second
			w.otherOperators(nil)
			v, _ := w.start()
			for i := range live {
				name := fmt.Sprintf("live%d.test", i)
				r := w.request(request.HTTP01, name)
				w.zone(fmt.Sprintf("%s. A 192.0.2.%d", name, i+2))
				w.serve(name, w.honest(r, name))
				w.expect(w.submit(v, r, urgent), outcome{})
			}
			set(w, true)
			var need atomic.Int32
			good := w.submit(v, w.honestSites("a.test"), urgent)
			dropped := w.submit(v, w.honestSites("b.test"), func() Need { return Need(need.Load()) })
			w.await("both attempts have failed", func() bool { s := v.Stats(); return s.Failing && s.Attempts >= live+2 })
			if sound := v.Sound(); sound != (name == router) {
				w.Errorf("it calls itself sound: %v", sound)
			}
			need.Store(int32(Unwanted))
			w.await("the unwanted job is dropped", func() bool { return v.Stats().Dropped == 1 })
			set(w, false)
			w.expect(good, outcome{})
			w.await("the canary has recovered", func() bool { return !v.Stats().Failing })
			if len(dropped) > 0 {
				w.Errorf("the dropped job got %+v", <-dropped)
			}
		})
	}
	run(t, "no files are left", func(w *world) {
		v, _ := w.start()
		w.route(siteAddress, failWith(syscall.EMFILE))
		c := w.submit(v, w.honestSites("a.test"), urgent)
		w.await("the usual attempts are spent", func() bool { return v.Stats().Attempts > maxFailures })
		w.route(siteAddress, nil)
		w.expect(c, outcome{})
	})
	run(t, "the operator stops", func(w *world) {
		v, stop := w.start()
		w.site("a.test", hang)
		c := w.submit(v, w.request(request.HTTP01, "a.test"), urgent)
		w.await("the site is dialed", func() bool { return len(w.dials()) > 0 })
		if stop(); len(c) > 0 {
			w.Errorf("got %+v", <-c)
		}
	})
}

func TestSilentHostHoldsUpNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration, w.config.MaxConnections = 5*time.Minute, 400
	w.route("192.0.2.9", dropPackets)
	v, _ := w.start()
	for i := range 1000 {
		name := fmt.Sprintf("silent%d.test", i)
		w.zone(name + ". A 192.0.2.9")
		w.submit(v, w.request(request.HTTP01, name), urgent)
	}
	w.await("the host has its share", func() bool { return len(w.dials()) >= 4 })
	for i := range 100 {
		w.expect(w.submit(v, w.honestSites(fmt.Sprintf("good%d.test", i)), urgent), outcome{})
	}
	if s := v.Stats(); len(w.dials()) > w.config.MaxConnections/2+100 || s.Pending != 1000 || s.Yes != 100 {
		t.Errorf("%d connections in all, and %+v", len(w.dials()), s)
	}
}

func TestEachNameStartsOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	v, _ := w.start()
	r, c := w.honestSites("a.test", "b.test", "c.test"), make(verdicts, 8)
	w.serve("b.test", failFirst(maxLooks+1, reply(502, ""), w.honest(r, "b.test")))
	var started atomic.Int32
	job := w.job(r, c)
	job.Started = func() { started.Add(1) }
	v.Submit(job)
	if w.expect(c, outcome{retried: true}); started.Load() != 3 {
		t.Errorf("%d names started", started.Load())
	}
}

func (w *world) submitChallenge(v *Validator, r *request.Request, timeout time.Duration) verdicts {
	c := make(verdicts, 8)
	v.SubmitChallenge(Challenge{
		Order: r.OrderID(w.policy), Batch: r.Batch, Name: r.Names[0], Method: r.Method, Thumbprint: w.thumbprint(r),
		Deadline: time.Now().Add(timeout), Done: func(verdict request.Verdict) { c <- verdict },
	})
	return c
}

func TestChallenge(t *testing.T) {
	t.Parallel()
	run(t, "hears only the last verdict", func(w *world) {
		v, _ := w.start()
		r := w.honestSites("a.test")
		w.serve("a.test", failFirst(1, reply(502, ""), w.honest(r, "a.test")))
		w.expect(w.submitChallenge(v, r, patience), outcome{})
	})
	run(t, "obeys the rules and CAA", func(w *world) {
		v, _ := w.start()
		w.expect(w.submitChallenge(v, w.request(request.HTTP01, "*.a.test"), patience), outcome{problem: request.RejectedIdentifier})
		w.zone(`a.test. CAA 0 issue ";"`)
		w.expect(w.submitChallenge(v, w.honestSites("a.test"), patience), outcome{problem: request.CAA})
	})
	run(t, "names silence before the deadline", func(w *world) {
		w.config.Timeout.Duration = 2 * time.Second
		v, _ := w.start()
		w.site("a.test", hang)
		if got := w.next(w.submitChallenge(v, w.request(request.HTTP01, "a.test"), 3*time.Second)); got.Problem != request.Connection || !strings.Contains(got.Detail, "timed out") {
			w.Errorf("got %+v", got)
		}
	})
	run(t, "gives up on silence for good", func(w *world) {
		w.config.Timeout.Duration = time.Second
		v, _ := w.start()
		w.site("a.test", hang)
		w.expect(w.submitChallenge(v, w.request(request.HTTP01, "a.test"), patience), outcome{problem: request.Connection, detail: "timed out"})
	})
	run(t, "blames no site that has not had the whole time-out", func(w *world) {
		v, _ := w.start()
		w.site("a.test", hang)
		if got := w.next(w.submitChallenge(v, w.request(request.HTTP01, "a.test"), time.Second)); got.Problem != request.ServerInternal || got.Final {
			w.Errorf("got %+v", got)
		}
	})
	run(t, "blames nobody for our resolver", func(w *world) {
		w.change(func() { w.tamper = servfail })
		v, _ := w.start()
		if got := w.next(w.submitChallenge(v, w.honestSites("a.test"), 200*time.Millisecond)); got.Problem != request.ServerInternal || got.Final {
			w.Errorf("got %+v", got)
		}
	})
}

func TestObservations(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	v, stop := w.start()
	r, acme := w.honestSites("a.test"), w.honestSites("b.test")
	w.zone(`a.test. 60 CAA 0 issue "lantern.test"`)
	w.serve("a.test", failFirst(1, reply(502, ""), w.honest(r, "a.test")))
	w.expect(w.submit(v, r, urgent), outcome{retried: true})
	w.expect(w.submitChallenge(v, acme, patience), outcome{})
	vouched := make(verdicts, 1)
	v.Vouch(w.job(acme, vouched), acme.OrderID(w.policy), 1)
	w.expect(vouched, outcome{})
	stop()

	var got []string
	for _, r := range []*request.Request{r, acme} {
		found, err := observe.ForRequest(w.dir, r.ID(w.policy))
		w.must(err)
		if last := found[len(found)-1]; last.Account != w.thumbprint(r) || last.Key != sha256.Sum256(r.Key) {
			t.Errorf("the evidence does not name the account and the key: %+v", last)
		}
		for _, o := range found {
			got = append(got, fmt.Sprintf("%s %s %q %v %v %d %q", o.Name, o.Method, o.Records, o.Addresses, o.Hops[0].Address, o.Hops[0].Status, o.Problem))
		}
	}
	want := `a.test http-01 ["a.test. 60 IN CAA 0 issue \"lantern.test\""] [192.0.2.1] 192.0.2.1:80 502 "unauthorized"
a.test http-01 ["a.test. 60 IN CAA 0 issue \"lantern.test\""] [192.0.2.1] 192.0.2.1:80 200 ""
b.test http-01 [] [192.0.2.1] 192.0.2.1:80 200 ""`
	if strings.Join(got, "\n") != want {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), want)
	}
}

func TestConfigCheck(t *testing.T) {
	for key, edit := range map[string]func(*Config){
		"resolver":         func(c *Config) { c.Resolver = "dns.example:53" },
		"caa_identities":   func(c *Config) { c.CAAIdentities = []string{"https://lantern.test"} },
		"canary_zone":      func(c *Config) { c.CanaryZone = "com." },
		"timeout":          func(c *Config) { c.Timeout.Duration = time.Hour },
		"max_connections":  func(c *Config) { c.MaxConnections = 1 },
		"observations_mib": func(c *Config) { c.ObservationsMiB = -1 },
		"http_port":        func(c *Config) { c.HTTPPort = 1 << 16 },
		"https_port":       func(c *Config) { c.HTTPSPort = -1 },
	} {
		c := Config{Resolver: "127.0.0.1:53"}
		edit(&c)
		if err := c.Check(); err == nil || !strings.HasPrefix(err.Error(), key) {
			t.Errorf("%s: got %v", key, err)
		}
	}
}

// nginx says 503 at its limits, with no Retry-After.
func TestABare503IsARequestForAPause(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := w.request(request.HTTP01, "a.test")
	w.site("a.test", failFirst(2*maxFailures, reply(503, ""), w.honest(r, "a.test")))
	v, _ := w.start()
	if w.expect(w.submit(v, r, urgent), outcome{retried: true}); v.Stats().Throttled != 2*maxFailures {
		t.Errorf("got %+v", v.Stats())
	}
}
