package check

import (
	"testing"
	"time"
)

func TestAReceiptFollowsTheVerdicts(t *testing.T) {
	// Three operators see the site only after the receipt.
	late := func(site func(*doctor) any, operators ...int) func(*doctor) {
		return func(d *doctor) {
			ack := d.first("ack", "site", site(d))
			ack["operator"] = 7
			for _, operator := range operators {
				change(d.all("shown", "site", site(d), "operator", operator), "time", must(time.Parse(time.RFC3339, ack["time"].(string))).Add(2*skew))
			}
		}
	}
	good, ordered := func(d *doctor) any { return d.good }, func(d *doctor) any { return d.ordered }
	twoNoes := func(d *doctor) {
		for _, status := range d.statuses(d.rejected) {
			for _, verdict := range status["verdicts"].([]any)[2:] {
				verdict.(map[string]any)["problem"] = "serverInternal"
			}
		}
	}
	tryEach(t, []doctoring{
		{"P4/early-receipt", "four yeses", late(good, 1, 2, 3)},
		{"P4/early-receipt", "four passes of an order", late(ordered, 1, 2, 3)},
		{"", "four yeses at a lying door", func(d *doctor) { late(good, 1, 2, 3)(d); d.declareLiar(7) }},
		{"P4/early-receipt", "two noes that fault the site", twoNoes},
	})
}

func TestARequestWithNoReceipt(t *testing.T) {
	checked := func(d *doctor, site any) line {
		ack := d.first("ack", "site", site)
		delete(ack, "receipt")
		ack["error"], ack["checking"], ack["checking_at"] = "expired", ack["time"], 1
		return ack
	}
	// A good request has verdicts from nobody, or from the given operators.
	lapsed := func(allowed bool, noes ...line) func(*doctor) {
		return func(d *doctor) {
			d.options.Refused, d.options.Lapses = 1, allowed
			checked(d, d.rejected)["lapsed"] = []int{1, 2, 3}
			d.first("request", "site", d.rejected)["expect"] = "issued"
			change(d.statuses(d.rejected), "verdicts", noes)
			change(d.statuses(d.rejected), "batch", 1)
		}
	}
	tryEach(t, []doctoring{
		{"", "it is issued", func(d *doctor) { checked(d, d.good) }},
		{"P4/unsettled", "it has no outcome", func(d *doctor) { checked(d, d.rejected); d.drop("status", "site", d.rejected) }},
		{"P4/unsettled", "it is settled in the third batch", func(d *doctor) { checked(d, d.rejected); change(d.statuses(d.rejected), "batch", 2) }},
		{"P4/forgotten", "it is unknown after its batch", func(d *doctor) {
			checked(d, d.good)
			d.add("status", line{"site": d.good, "operator": 7, "published": 1, "error": "unknownRequest"})
		}},
		{"P4/false-lapse", "it is called lapsed, and is in the log", func(d *doctor) { checked(d, d.good)["lapsed"] = []int{1} }},
		{"P4/false-lapse", "it is called lapsed, and has three noes", func(d *doctor) { checked(d, d.rejected)["lapsed"] = []int{1} }},
		{"P4/good-rejected", "a good one lapses", lapsed(false)},
		{"", "a good one lapses where it may", lapsed(true)},
		{"P4/good-rejected", "a good one has an honest no", lapsed(true, line{"operator": 1, "problem": "dns"})},
	})
}
