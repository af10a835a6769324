package check

import "testing"

func TestRevocations(t *testing.T) {
	by := func(d *doctor, who string) line { return d.first("revocation", "by", who) }
	for _, c := range []doctoring{
		{"", "as it was", func(*doctor) {}},
		{"P1/wrongly-revoked", "a stranger revokes", func(d *doctor) { by(d, "account")["by"] = "stranger" }},
		{"P1/wrongly-revoked", "a key is listed unasked", func(d *doctor) { by(d, "compromised")["by"] = "key" }},
		{"P1/wrongly-revoked", "no decision", func(d *doctor) { d.drop("revocation", "by", "operators") }},
		{"P4/not-revoked", "an owner is ignored", func(d *doctor) {
			l := by(d, "stranger")
			l["by"], l["held"] = "key", by(d, "key")["held"]
		}},
		{"P4/not-revoked", "a key is not listed", func(d *doctor) { by(d, "key")["by"] = "compromised" }},
		{"P4/not-revoked", "a decision comes a batch late", func(d *doctor) { by(d, "operators")["held"] = []int{9} }},
		{"P4/not-revoked", "an owner is refused", func(d *doctor) { delete(by(d, "account"), "held") }},
		{"P4/not-revoked", "a second acknowledgement is no excuse", func(d *doctor) { by(d, "key")["held"] = []int{9, 10} }},
		{"P4/not-revoked", "a later entry is spared", func(d *doctor) { d.enterAgain(by(d, "key")["site"], 12) }},
		{"P1/listed-key", "a listed key is entered", func(d *doctor) { d.enterAgain(by(d, "compromised")["site"], 11) }},
		{"record/inconsistent", "nothing to revoke", func(d *doctor) {
			d.drop("entries")
			d.drop("ack")
			d.drop("status")
			d.drop("obtained")
		}},
		{"P5/wrong-bytes", "another list", func(d *doctor) { d.first("list").flip("raw", 1) }},
		{"record/incomplete", "no list", func(d *doctor) { d.drop("list") }},
	} {
		d := readRecord("revoke.gz")
		c.alter(d)
		if r := d.check(t); c.rule == "" && len(r.Violations) > 0 || c.rule != "" && r.Violations[c.rule] == nil {
			t.Errorf("%s: want the violation %q, got:\n%v", c.name, c.rule, r)
		}
	}
}

// enterAgain has an operator tell of one more entry for a site.
func (d *doctor) enterAgain(site any, batch int) {
	for _, status := range d.statuses(site) {
		if entries, ok := status["entries"].([]any); ok {
			status["entries"] = append(entries, line{"batch": batch, "index": 1 << 20, "validators": []int{1, 2, 3, 4}})
		}
	}
}
