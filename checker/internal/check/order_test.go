package check

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

func TestOrders(t *testing.T) {
	// place adds the order's own line, and returns its front door.
	place := func(d *doctor) any {
		ack := d.first("ack", "site", d.ordered)
		d.add("order", line{"site": d.ordered, "operator": ack["operator"], "order": ack["order"], "time": d.first("request", "site", d.ordered)["time"]})
		return ack["operator"]
	}
	// passedBy leaves the order with so many passers, its door among them.
	passedBy := func(d *doctor, n int) (others []any) {
		d.first("request", "site", d.ordered)["class"] = "honest"
		door := place(d)
		for _, l := range d.all("shown", "site", d.ordered) {
			if operator := l["operator"]; operator != door && !slices.Contains(others, operator) {
				others = append(others, operator)
			}
		}
		late := d.first("ack", "site", d.ordered).time().Add(2 * skew)
		d.first("obtained", "site", d.ordered)["time"] = late
		for _, operator := range others[n-1:] {
			change(d.all("shown", "site", d.ordered, "operator", operator), "time", late)
		}
		return others
	}
	ends := func(with string, after time.Duration) func(*doctor) {
		return func(d *doctor) {
			d.options.Failed = 1
			l := d.first("obtained", "site", d.ordered)
			l["certificate"], l["error"], l["time"] = nil, with, d.policy.Close(1).Add(after)
		}
	}
	p := newDoctor().policy
	life := max(leastOrderLife, time.Duration(2*p.Lifetime(0)+1)*p.Period)
	// unsigned leaves the order's entry short of signatures until long after its expiry.
	unsigned := func(with string, after time.Duration) func(*doctor) {
		return func(d *doctor) {
			ends(with, after)(d)
			d.disable("partition", d.policy.Close(0).Add(2*life), 5, 6, 7)
			d.drop("signature", "window", present)
			for _, l := range d.all("window") {
				for operator := 1; operator <= 7; operator++ {
					d.sign(must(d.policy.ParseWindow(l.bytes("raw"))), operator, d.policy.Close(0).Add(2*life))
				}
			}
		}
	}
	// afterOutage has the windows signed and served only when the order would otherwise have expired.
	afterOutage := func(after time.Duration) func(*doctor) {
		return func(d *doctor) {
			unsigned("the order is invalid", life+after)(d)
			change(d.all("window"), "time", d.policy.Close(1).Add(life))
		}
	}
	// lapses has an order that said "processing" get an answer at a batch's close. Unless it keeps its entry, its key is not the log's.
	lapses := func(answer string, batch uint64, entered bool) func(*doctor) {
		return func(d *doctor) {
			request, ack := d.first("request", "site", d.ordered), d.first("ack", "site", d.ordered)
			if !entered {
				request, ack = maps.Clone(request), maps.Clone(ack)
				request["site"], request["expect"], ack["site"] = 9999, "rejected", 9999
				request.flip("key", 1)
				var order format.Hash
				must(0, order.UnmarshalText([]byte(path.Base(ack["order"].(string)))))
				ack["id"] = d.policy.RequestID(0, order, format.Sum(request.bytes("key"))).String()
				d.lines = append(d.lines, request, ack)
				for _, l := range d.all("shown", "site", d.ordered) {
					d.add("shown", l)
					d.lines[len(d.lines)-1]["site"] = 9999
				}
				d.add("obtained", line{"site": 9999, "error": "the order is invalid", "time": d.policy.Close(1)})
			}
			ack["state"] = "processing"
			l := line{"site": ack["site"], "operator": ack["operator"], "time": d.policy.Close(batch), "error": answer}
			if answer == "rejected" {
				l["error"], l["status"] = "", line{"id": ack["id"], "state": answer, "detail": "It has ended."}
			}
			d.add("status", l)
		}
	}
	last := p.Lifetime(0) - 1
	tryEach(t, []doctoring{
		{"P4/forgotten", "expired with no entry", lapses("expired", last, false)},
		{"P4/forgotten", "expired a batch early", lapses("expired", last-1, false)},
		{"P4/forgotten", "expired with an entry", lapses("expired", last, true)},
		{"P4/no-reason", "rejected for its age", lapses("rejected", 1, false)},
		{"P4/no-reason", "rejected for its age a batch early", lapses("rejected", 0, false)},
		{"P4/no-reason", "rejected for its age with an entry", lapses("rejected", 1, true)},
		{"", "six passers", func(d *doctor) { passedBy(d, 6) }},
		{"P4/no-spare", "five passers", func(d *doctor) { passedBy(d, 5) }},
		{"P4/no-spare", "five passers of six that are sound", func(d *doctor) {
			d.disable("slow-cpu", d.policy.Close(9), passedBy(d, 5)[5])
		}},
		{"", "five passers, and no other is sound", func(d *doctor) {
			d.disable("slow-cpu", d.policy.Close(9), passedBy(d, 5)[4:]...)
		}},
		{"", "five passers, and two seconds for a sixth", func(d *doctor) {
			passedBy(d, 5)
			for _, l := range d.all("shown", "site", d.ordered) {
				if _, unchanged := l["time"].(string); unchanged {
					l["time"] = l.time().Add(-spareWait)
				}
			}
		}},
		{"P4/outcomes-differ", "invalid with its signatures there", ends("the order is invalid", life)},
		{"P4/order-hangs", "still processing", ends("context deadline exceeded", 40*time.Second)},
		{"", "waiting for a signature", unsigned("context deadline exceeded", 40*time.Second)},
		{"P4/outcomes-differ", "invalid too soon", unsigned("the order is invalid", 40*time.Second)},
		{"", "invalid in time", unsigned("the order is invalid", life)},
		{"P4/outcomes-differ", "invalid for want of signatures that nobody served, from operators with no fault", func(d *doctor) {
			unsigned("the order is invalid", life)(d)
			d.drop("fault")
		}},
		{"P4/outcomes-differ", "the same, from operators whose faults ended long before", func(d *doctor) {
			unsigned("the order is invalid", life)(d)
			change(d.all("fault", "action", "end-partition"), "time", d.policy.Close(1))
		}},
		{"P4/outcomes-differ", "invalid just after an outage", afterOutage(0)},
		{"", "invalid a lifetime after an outage", afterOutage(time.Duration(p.Lifetime(0)+1) * p.Period)},
		{"P4/order-hangs", "invalid too late", unsigned("the order is invalid", life+40*time.Second)},
		{"P4/order-hangs", "no end", func(d *doctor) { d.drop("obtained", "site", d.ordered) }},
	})
}

func TestCrashes(t *testing.T) {
	crash := func(d *doctor) { d.add("fault", line{"operator": 7, "action": "crash"}) }
	tryEach(t, []doctoring{
		{"P3/crashed", "of an honest operator", crash},
		{"", "of a liar", func(d *doctor) { crash(d); d.declareLiar(7) }},
	})
}

func TestWorkers(t *testing.T) {
	missing := func(d *doctor) {
		at := d.policy.Close(5)
		d.add("served", line{"source": "operator-1/worker-2", "batch": 0, "started": at, "time": at, "error": "the batch is missing: 503"})
	}
	tryEach(t, []doctoring{
		{"P3/partial", "a window without its batch", missing},
		{"P3/partial", "whose core has just died", func(d *doctor) {
			missing(d)
			d.add("fault", line{"operator": 1, "action": "kill", "time": d.policy.Close(5)})
		}},
	})
}

func TestAnOrdersLateEntries(t *testing.T) {
	p := newDoctor().policy
	lifetime := p.Lifetime(0)
	last := max(2*lifetime+1, uint64(leastOrderLife/p.Period))
	outage := time.Duration(last) * p.Period
	for name, c := range map[string]struct {
		acme     bool
		outage   time.Duration
		batches  []uint64
		replayed bool
	}{
		"one after that, if two sign late":  {true, 0, []uint64{0, last + 1}, true},
		"one in its last batch":             {true, 0, []uint64{0, last}, false},
		"one after that":                    {true, 0, []uint64{0, last + 1}, true},
		"one a lifetime after an outage":    {true, outage, []uint64{0, last + 2*lifetime + 1}, false},
		"one after that too":                {true, outage, []uint64{0, last + 2*lifetime + 2}, true},
		"its first, past its lifetime":      {true, 0, []uint64{lifetime}, true},
		"a native one's, past its lifetime": {false, 0, []uint64{0, lifetime}, true},
	} {
		t.Run(name, func(t *testing.T) {
			judge := &checker{Report: NewReport(""), run: new(record.Line), policy: p, batches: map[uint64]*batch{}}
			s := &site{method: map[bool]string{true: "acme"}[c.acme], id: p.RequestID(0, format.Hash{}, format.Hash{})}
			for n := range slices.Max(c.batches) + 1 {
				judge.batches[n] = &batch{window: &window{seen: p.Close(n).Add(c.outage + p.Period/4)}}
			}
			if strings.Contains(name, "sign late") {
				late := p.Close(3 * last)
				judge.batches[lifetime].signedAt = map[int]time.Time{1: late, 2: late, 3: p.Close(lifetime)}
			}
			for i, n := range c.batches {
				s.logged.add(placement{batch: n, index: uint64(i)})
			}
			if judge.checkAgainstLog(s, s.logged); (judge.Violations["P1/replayed"] != nil) != c.replayed {
				t.Errorf("got:\n%v", judge.Report)
			}
		})
	}
}
