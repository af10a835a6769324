package validate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/request"
)

func (w *world) txtValue(r *request.Request, name string) string {
	return request.TXTValue(w.response(r, name))
}

func TestDNS01(t *testing.T) {
	t.Parallel()
	const at = "_acme-challenge.a.test. "
	wrong := outcome{problem: request.IncorrectResponse}
	for name, c := range map[string]struct {
		records []string
		want    outcome
	}{
		"right":               {[]string{at + "TXT $value"}, outcome{}},
		"among others":        {[]string{at + "TXT old", at + "TXT $value", at + "TXT older"}, outcome{}},
		"strings are joined":  {[]string{at + "TXT $head $tail"}, outcome{}},
		"records are not":     {[]string{at + "TXT $head", at + "TXT $tail"}, wrong},
		"more after it":       {[]string{at + "TXT $value x"}, wrong},
		"values keep case":    {[]string{at + "TXT $upper"}, wrong},
		"names ignore case":   {[]string{"_ACME-Challenge.A.test. CNAME B.test.", "b.TEST. TXT $value"}, outcome{}},
		"a chain of CNAMEs":   {[]string{at + "CNAME b.test.", "b.test. CNAME c.test.", "c.test. TXT $value"}, outcome{}},
		"a loop of CNAMEs":    {[]string{at + "CNAME b.test.", "b.test. CNAME " + at}, outcome{problem: request.DNS, detail: "CNAME loop", retried: true}},
		"at the name itself":  {[]string{"a.test. TXT $value"}, outcome{problem: request.DNS, detail: "no TXT record"}},
		"bytes are made safe": {[]string{at + `TXT "\027[2J\255` + strings.Repeat("x", 200) + `"`}, wrong},
	} {
		run(t, name, func(w *world) {
			r := w.request(request.DNS01, "a.test")
			value := w.txtValue(r, "a.test")
			fill := strings.NewReplacer("$value", value, "$head", value[:9], "$tail", value[9:], "$upper", strings.ToUpper(value))
			for _, record := range c.records {
				w.zone(fill.Replace(record))
			}
			w.check(r, c.want)
		})
	}
	run(t, "a wildcard and its base among 30 stale values", func(w *world) {
		r := w.request(request.DNS01, "*.a.test", "a.test")
		for i := range 30 {
			w.zone(at + "TXT " + request.TXTValue(fmt.Sprint(i)))
		}
		w.zone(at + "TXT " + w.txtValue(r, "a.test"))
		w.check(r, wrong)
		w.zone(at + "TXT " + w.txtValue(r, "*.a.test"))
		w.check(r, outcome{})
	})
	run(t, "a record off the chain", func(w *world) {
		r := w.request(request.DNS01, "a.test")
		stray, err := dns.NewRR("b.test. TXT " + w.txtValue(r, "a.test"))
		w.must(err)
		w.tamperWith("_acme-challenge.a.test.", dns.TypeTXT, func(m *dns.Msg, _ bool) bool {
			m.Rcode, m.Answer = dns.RcodeSuccess, []dns.RR{stray}
			return true
		})
		w.check(r, outcome{problem: request.DNS, detail: "no TXT record"})
	})
}

// tamperWith applies tamper to the replies to one question.
func (w *world) tamperWith(name string, qtype uint16, tamper func(reply *dns.Msg, tcp bool) bool) {
	w.change(func() {
		w.tamper = func(m *dns.Msg, tcp bool) bool {
			return m.Question[0].Name != name || m.Question[0].Qtype != qtype || tamper(m, tcp)
		}
	})
}

func servfail(m *dns.Msg, _ bool) bool {
	m.Rcode, m.Answer, m.Ns = dns.RcodeServerFailure, nil, nil
	return true
}

func silence(*dns.Msg, bool) bool { return false }

func TestCAAClimb(t *testing.T) {
	t.Parallel()
	const allow, forbid = `CAA 0 issue "lantern.test"`, `CAA 0 issue "other.example"`
	forbidden := outcome{problem: request.CAA, detail: `add the record: 0 issue "lantern.test"`}
	for name, c := range map[string]struct {
		records []string
		want    outcome
	}{
		"none":                        {nil, outcome{}},
		"at the name":                 {[]string{"e.d.c.b.a.test. " + forbid}, forbidden},
		"far above":                   {[]string{"a.test. " + forbid}, outcome{problem: request.CAA, detail: "at a.test: "}},
		"at the top level":            {[]string{"test. " + forbid}, forbidden},
		"the closest allows":          {[]string{"a.test. " + forbid, "c.b.a.test. " + allow}, outcome{}},
		"the closest forbids":         {[]string{"a.test. " + allow, "c.b.a.test. " + forbid}, forbidden},
		"the closest has only iodef":  {[]string{"a.test. " + forbid, `b.a.test. CAA 0 iodef "mailto:a@a.test"`}, outcome{}},
		"through a CNAME":             {[]string{"b.a.test. CNAME x.y.test.", "x.y.test. " + forbid}, forbidden},
		"not above a CNAME's target":  {[]string{"b.a.test. CNAME x.y.test.", "y.test. " + forbid}, outcome{}},
		"above a CNAME's owner":       {[]string{"b.a.test. CNAME x.y.test.", "a.test. " + forbid}, forbidden},
		"this method":                 {[]string{`a.test. CAA 0 issue "lantern.test; validationmethods=http-01"`}, outcome{}},
		"another method":              {[]string{`a.test. CAA 0 issue "lantern.test; validationmethods=dns-01"`}, outcome{problem: request.CAA, detail: "http-01"}},
		"this account, at operator 3": {[]string{`a.test. CAA 0 issue "lantern.test; accounturi=$account"`}, outcome{}},
		"another account":             {[]string{`a.test. CAA 0 issue "lantern.test; accounturi=$accountx"`}, outcome{problem: request.CAA, detail: "accounturi"}},
	} {
		run(t, name, func(w *world) {
			r := w.honestSites("e.d.c.b.a.test")
			for _, record := range c.records {
				w.zone(strings.Replace(record, "$account", w.policy.Operator(3).URL+AccountPath+w.thumbprint(r), 1))
			}
			w.check(r, c.want)
		})
	}
	names := []string{"a.test", "b.test", "c.test"}
	for i, name := range names {
		run(t, "of three names, "+name, func(w *world) {
			w.zone(name + ". " + forbid)
			w.check(w.honestSites(slices.Clone(names)...), outcome{problem: request.CAA, name: uint8(i)})
		})
	}
	run(t, "issuewild governs the wildcard only", func(w *world) {
		w.zone("a.test. "+allow, `a.test. CAA 0 issuewild ";"`)
		for name, want := range map[string]outcome{"a.test": {}, "*.a.test": {problem: request.CAA, detail: "issuewild"}} {
			r := w.request(request.DNS01, name)
			w.zone("_acme-challenge.a.test. TXT " + w.txtValue(r, name))
			w.check(r, want)
		}
	})
	run(t, "an edit counts at once", func(w *world) {
		v, _ := w.start()
		r := w.honestSites("www.a.test")
		w.expect(w.submit(v, r, urgent), outcome{})
		w.zone("a.test. " + forbid)
		w.expect(w.submit(v, r, urgent), forbidden)
	})
}

func TestNamesOfARequestShareCAAAnswers(t *testing.T) {
	t.Parallel()
	for ttl, want := range map[int]int32{60: 1, 0: 3} {
		run(t, fmt.Sprint("a TTL of ", ttl), func(w *world) {
			var asked sync.Map // by ID, so that a resent query counts once
			var count atomic.Int32
			w.zone(fmt.Sprintf(`a.test. %d CAA 0 issue "lantern.test"`, ttl))
			w.tamperWith("a.test.", dns.TypeCAA, func(m *dns.Msg, _ bool) bool {
				if _, again := asked.LoadOrStore(m.Id, true); !again {
					count.Add(1)
				}
				return true
			})
			w.check(w.honestSites("a.test", "mail.a.test", "www.a.test"), outcome{})
			if count.Load() != want {
				w.Errorf("a.test was asked about %d times, want %d", count.Load(), want)
			}
		})
	}
	run(t, "but not a closer set", func(w *world) {
		w.zone(`a.test. CAA 0 issue "lantern.test"`, `www.a.test. CAA 0 issue ";"`)
		w.check(w.honestSites("a.test", "www.a.test"), outcome{problem: request.CAA, name: 1})
	})
}

// TestCachedAnswerIsNoFinalNo has the resolver give an old answer once.
func TestCachedAnswerIsNoFinalNo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		owner string
		qtype uint16
		old   string
	}{
		"no TXT record":    {"_acme-challenge.a.test.", dns.TypeTXT, "test. 5 SOA ns.test. admin.test. 1 1 1 1 5"},
		"an earlier value": {"_acme-challenge.a.test.", dns.TypeTXT, "_acme-challenge.a.test. 10 TXT earlier"},
		"another CA":       {"a.test.", dns.TypeCAA, `a.test. 10 CAA 0 issue "other.example"`},
	} {
		run(t, name, func(w *world) {
			r := w.request(request.DNS01, "a.test")
			w.zone("_acme-challenge.a.test. TXT " + w.txtValue(r, "a.test"))
			old, err := dns.NewRR(c.old)
			w.must(err)
			var once sync.Once
			w.tamperWith(c.owner, c.qtype, func(m *dns.Msg, _ bool) bool {
				once.Do(func() { m.Rcode, m.Answer, m.Ns = dns.RcodeSuccess, []dns.RR{old}, []dns.RR{old} })
				return true
			})
			w.check(r, outcome{})
		})
	}
}

func TestCAALookupFailureForbids(t *testing.T) {
	t.Parallel()
	// truncate leaves the record that permits, and loses the one that forbids.
	truncate := func(tcpWorks bool) func(*dns.Msg, bool) bool {
		return func(m *dns.Msg, tcp bool) bool {
			if !tcp {
				m.Truncated, m.Answer = true, m.Answer[:1]
			}
			return !tcp || tcpWorks
		}
	}
	failed := func(detail string) outcome { return outcome{problem: request.DNS, detail: detail, retried: true} }
	for name, c := range map[string]struct {
		tamper func(*dns.Msg, bool) bool
		want   outcome
	}{
		"truncated":            {truncate(true), outcome{problem: request.CAA, detail: "unknown critical tag"}},
		"truncated, TCP fails": {truncate(false), failed("truncated, and TCP failed")},
		"truncated over TCP too": {func(m *dns.Msg, _ bool) bool {
			m.Truncated, m.Answer = true, m.Answer[:1]
			return true
		}, failed("malformed")},
		"empty, with no recursion": {func(m *dns.Msg, _ bool) bool {
			m.RecursionAvailable, m.Answer = false, nil
			return true
		}, failed("does not recurse")},
		"empty, with no SOA": {func(m *dns.Msg, _ bool) bool {
			m.RecursionAvailable, m.Answer = true, nil
			return true
		}, failed("denies nothing")},
		"NXDOMAIN, with no SOA": {func(m *dns.Msg, _ bool) bool {
			m.RecursionAvailable, m.Rcode, m.Answer = true, dns.RcodeNameError, nil
			return true
		}, failed("denies nothing")},
		"denied by another zone": {func(m *dns.Msg, _ bool) bool {
			soa, _ := dns.NewRR("b.test. SOA ns.test. admin.test. 1 1 1 1 1")
			m.RecursionAvailable, m.Answer, m.Ns = true, nil, []dns.RR{soa}
			return true
		}, failed("denies nothing")},
		"SERVFAIL": {servfail, failed("CAA lookup failed: SERVFAIL")},
		"silence":  {silence, failed("no answer in time")},
		"bogus": {func(m *dns.Msg, tcp bool) bool {
			m.SetEdns0(1232, false).IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeDNSBogus}}
			return servfail(m, tcp)
		}, failed("DNSSEC Bogus")},
		"a permit under another ID": {func(m *dns.Msg, _ bool) bool {
			m.Id, m.Answer = m.Id+1, m.Answer[:1]
			return true
		}, failed("no answer in time")},
		"a permit for another question": {func(m *dns.Msg, _ bool) bool {
			m.Question[0].Name, m.Answer = "b.test.", m.Answer[:1]
			return true
		}, failed("no answer in time")},
	} {
		run(t, name, func(w *world) {
			if strings.Contains(c.want.detail, "in time") {
				w.config.Timeout.Duration = 200 * time.Millisecond
			}
			w.zone(`a.test. CAA 0 issue "lantern.test"`, `a.test. CAA 128 future "x"`)
			w.tamperWith("a.test.", dns.TypeCAA, c.tamper)
			w.check(w.honestSites("www.a.test"), c.want)
		})
	}
}

func TestLookupsThatStillPass(t *testing.T) {
	t.Parallel()
	run(t, "a lost query is sent again", func(w *world) {
		var once sync.Once
		w.tamperWith("a.test.", dns.TypeA, func(*dns.Msg, bool) bool {
			send := true
			once.Do(func() { send = false })
			return send
		})
		w.check(w.honestSites("a.test"), outcome{})
	})
	run(t, "the AAAA lookup hangs", func(w *world) {
		w.tamperWith("a.test.", dns.TypeAAAA, silence)
		w.check(w.honestSites("a.test"), outcome{})
	})
	run(t, "a failure above the closest CAA set", func(w *world) {
		w.zone(`www.a.test. CAA 0 issue "lantern.test"`)
		w.tamperWith("a.test.", dns.TypeCAA, servfail)
		w.check(w.honestSites("www.a.test"), outcome{})
	})
	run(t, "the resolver stops at a CNAME", func(w *world) {
		r := w.request(request.DNS01, "a.test")
		w.zone("_acme-challenge.a.test. CNAME b.test.", "b.test. TXT "+w.txtValue(r, "a.test"))
		w.tamperWith("_acme-challenge.a.test.", dns.TypeTXT, func(m *dns.Msg, _ bool) bool {
			m.Answer = m.Answer[:1]
			return true
		})
		w.check(r, outcome{})
	})
}

func TestProbeDNSSEC(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	if err := ProbeDNSSEC(t.Context(), w.policy, w.config); !errors.Is(err, ErrNoDNSSEC) {
		t.Errorf("with no AD bit: %v", err)
	}
	w.tamperWith("test.", dns.TypeSOA, func(m *dns.Msg, _ bool) bool {
		m.AuthenticatedData = true
		return true
	})
	if err := ProbeDNSSEC(t.Context(), w.policy, w.config); err != nil {
		t.Errorf("with the AD bit: %v", err)
	}
	w.change(func() { w.tamper = servfail })
	if err := ProbeDNSSEC(t.Context(), w.policy, w.config); err == nil || !strings.Contains(err.Error(), "does not work") {
		t.Errorf("with SERVFAIL: %v", err)
	}
}

func TestANameWithNoRoomForItsChallengeIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	name := strings.Repeat(strings.Repeat("a", 58)+".", 4) + "test"
	w.check(w.request(request.DNS01, name), outcome{problem: request.RejectedIdentifier, detail: "too long for dns-01"})
}
