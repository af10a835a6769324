package calls

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"
)

const sample = "testdata/calls.json.gz"

var from = flag.String("from", "", "make "+sample+" anew, of a few owners in this `calls.json` of a story")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestMain(m *testing.M) {
	if flag.Parse(); *from != "" {
		lines := must(Read(must(os.Open(*from))))
		kept, certificates := map[int]bool{0: true}, map[bool]int{}
		revoked := map[string]bool{}
		for _, l := range lines {
			kept[l.Owner] = kept[l.Owner] || l.Owner%20 == 0 && l.Owner < 600 || l.Op == Finalize && l.Status == 503 && l.Owner%4 == 0 ||
				l.Status == 503 && l.Owner%500 == 0
			revoked[l.Order] = revoked[l.Order] || l.Op == Revoke
		}
		var packed bytes.Buffer
		z := gzip.NewWriter(&packed)
		for _, l := range lines {
			if l.Op == Certificate && kept[l.Owner] { // They are large.
				if certificates[revoked[l.Order]]++; certificates[revoked[l.Order]] > 2 {
					continue
				}
			}
			if kept[l.Owner] && (l.Type != Health || !l.OK()) {
				must(0, json.NewEncoder(z).Encode(l))
			}
		}
		must(0, z.Close())
		must(0, os.WriteFile(sample, packed.Bytes(), 0o644))
	}
	m.Run()
}

// A doctor alters a copy of the record of a real story.
type doctor struct{ lines []*Line }

func (d *doctor) find(match func(*Line) bool) *Line { return d.lines[slices.IndexFunc(d.lines, match)] }

func (d *doctor) done(op string) *Line {
	return d.find(func(l *Line) bool { return l.Op == op && (l.OK() || l.Type == Fault) })
}

// after adds a call like another, a millisecond after that one's answer.
func (d *doctor) after(l *Line, change func(*Line)) {
	next := *l
	next.Started, next.Time, next.Message, next.Due = l.Time.Add(time.Millisecond), l.Time.Add(2*time.Millisecond), 0, false
	change(&next)
	d.lines = append(d.lines, &next)
}

func refuse(status int, problem string) func(*Line) {
	return func(l *Line) {
		l.Status, l.State, l.Problem, l.Detail, l.RetryAfter = status, "", problem, "no", "1"
	}
}

func (d *doctor) issued() *Line {
	return d.find(func(l *Line) bool { return l.Op == Finalize && l.State == "valid" })
}

func (d *doctor) halted(op string) *Line {
	return d.find(func(l *Line) bool { return l.Op == op && l.Status == 503 })
}

func (d *doctor) repeat(op string, change func(*Line)) {
	done := d.done(op)
	d.after(done, func(l *Line) { l.Message = done.Message; change(l) })
}

func TestEachRuleFires(t *testing.T) {
	for _, c := range []struct {
		rule, name string
		alter      func(*doctor)
	}{
		{"", "the record as it is", func(*doctor) {}},
		{"record/incomplete", "no end", func(d *doctor) { d.lines = d.lines[:len(d.lines)-1] }},
		{"account/former-key", "a replaced key orders", func(d *doctor) {
			d.after(d.done(KeyChange), func(l *Line) { l.Op, l.NewKey = NewOrder, 0 })
		}},
		{"account/former-key", "a deactivated account is shown", func(d *doctor) {
			d.after(d.done(Deactivate), func(l *Line) { l.Op = Account })
		}},
		{"account/two-successors", "rival changes both succeed", func(d *doctor) {
			d.after(d.done(KeyChange), func(l *Line) { l.NewKey, l.Started = 99, l.Started.Add(-time.Second) })
		}},
		{"account/forgotten", "a new account is denied", func(d *doctor) {
			d.after(d.done(NewAccount), func(l *Line) { l.Op = Account; refuse(400, "accountDoesNotExist")(l) })
		}},
		{"account/forgotten", "a new key is refused", func(d *doctor) {
			d.after(d.done(KeyChange), func(l *Line) { l.Op, l.Key, l.NewKey = Account, l.NewKey, 0; refuse(400, "malformed")(l) })
		}},
		{"account/old-contacts", "the first contacts are back", func(d *doctor) {
			d.after(d.done(Contacts), func(l *Line) { l.Op, l.Contact = Account, "mailto:old@story.test" })
		}},
		{"record/incomplete", "no overload", func(d *doctor) {
			d.lines = slices.DeleteFunc(d.lines, func(l *Line) bool { return l.Op == Overload })
		}},
		{"order/taken-back", "a valid order is ready", func(d *doctor) {
			d.after(d.issued(), func(l *Line) { l.Op, l.State = Order, "ready" })
		}},
		{"order/taken-back", "a valid order is invalid", func(d *doctor) {
			d.after(d.issued(), func(l *Line) { l.Op, l.State = Order, "invalid" })
		}},
		{"order/taken-back", "a deactivated authorization is valid", func(d *doctor) {
			d.after(d.done(GiveUp), func(l *Line) { l.Op, l.State = Authorization, "valid" })
		}},
		{"order/forgotten", "a valid order is unknown", func(d *doctor) {
			d.after(d.issued(), func(l *Line) { l.Op = Order; refuse(404, "unauthorized")(l) })
		}},
		{"P4/two-keys", "a second key is taken", func(d *doctor) { d.after(d.issued(), func(l *Line) { l.Subject = []byte{1} }) }},
		{"P1/bad-certificate", "another name", func(d *doctor) { d.done(Certificate).Name = "bank.test" }},
		{"P1/bad-certificate", "a bad signature", func(d *doctor) { raw := d.done(Certificate).Raw; raw[len(raw)-100] ^= 1 }},
		{"P4/not-revoked", "no lists", func(d *doctor) {
			d.lines = slices.DeleteFunc(d.lines, func(l *Line) bool { return l.Type == List })
		}},
		{"P1/wrongly-revoked", "nobody asked", func(d *doctor) {
			d.lines = slices.DeleteFunc(d.lines, func(l *Line) bool { return l.Op == Revoke })
		}},
		{"halt/issued", "a finalize succeeds", func(d *doctor) { l := d.halted(Finalize); l.Status, l.State = 200, "valid" }},
		{"halt/order-taken", "a new order is made", func(d *doctor) {
			third := d.find(func(l *Line) bool { return l.Op == Halt && l.Started.After(d.done(Halt).Time.Add(time.Second)) })
			d.after(d.done(NewOrder), func(l *Line) { l.Started, l.Time = third.Time.Add(2*news), third.Time.Add(2*news) })
		}},
		{"call/false-reason", "a halt that is not", func(d *doctor) {
			d.after(d.done(NewOrder), func(l *Line) { refuse(503, "serverInternal")(l); l.Detail = "issuance is halted" })
		}},
		{"call/false-reason", "a stop that is not", func(d *doctor) {
			d.after(d.done(NewOrder), func(l *Line) { l.Door, l.Status, l.Detail = 9, 307, "this operator is stopping" })
		}},
		{"call/failed", "an overload that never lets it in", func(d *doctor) {
			d.after(d.done(Overload), func(l *Line) {
				l.Type, l.Op, l.Due, l.Started = Call, NewOrder, true, l.Time.Add(-time.Second)
				refuse(503, "serverInternal")(l)
			})
		}},
		{"call/repeat-differs", "a second order", func(d *doctor) { d.repeat(NewOrder, func(l *Line) { l.Location += "0" }) }},
		{"call/repeat-differs", "a second account", func(d *doctor) { d.repeat(NewAccount, func(l *Line) { l.Location += "0" }) }},
		{"call/repeat-differs", "a key change is refused", func(d *doctor) { d.repeat(KeyChange, refuse(409, "malformed")) }},
		{"call/repeat-differs", "a revocation is refused", func(d *doctor) { d.repeat(Revoke, refuse(400, "alreadyRevoked")) }},
		{"call/repeat-differs", "a finalize is refused", func(d *doctor) { d.repeat(Finalize, refuse(403, "orderNotReady")) }},
		{"call/bad-nonce", "at a sound door", func(d *doctor) { d.after(d.done(NewOrder), refuse(400, "badNonce")) }},
		{"call/no-reason", "a bare refusal", func(d *doctor) { d.halted(Finalize).Detail = "" }},
		{"call/no-retry-after", "a bare 503", func(d *doctor) { d.halted(Finalize).RetryAfter = "" }},
		{"call/failed", "with no fault", func(d *doctor) {
			d.after(d.done(NewOrder), func(l *Line) { l.Due, l.Order, l.Door = true, "", 9; refuse(503, "serverInternal")(l) })
		}},
		{"call/failed", "in a planned stop", func(d *doctor) {
			d.after(d.done(Stop), func(l *Line) { l.Type, l.Op, l.Due, l.Started = Call, NewOrder, true, l.Time.Add(-time.Second) })
		}},
		{"call/failed", "an order that a planned stop must wait for", func(d *doctor) {
			stop := d.done(Stop)
			d.after(stop, func(l *Line) {
				l.Type, l.Op, l.Order, l.Due, l.Started = Call, Finalize, "new", true, stop.Started.Add(notice-time.Second)
			})
		}},
		{"call/failed", "a first revocation is called a repeat", func(d *doctor) { refuse(400, "alreadyRevoked")(d.done(Revoke)) }},
		{"stop/not-aside", "healthy to the end", func(d *doctor) {
			stop := d.done(Stop)
			d.after(stop, func(l *Line) { l.Type, l.Status, l.Started, l.Time = Health, 200, stop.Time, stop.Time })
		}},
		{"trail/missing", "a halt has no line", func(d *doctor) {
			for _, l := range d.lines {
				if l.Type == Trail {
					l.Raw = bytes.ReplaceAll(l.Raw, []byte(`"halt"`), []byte(`"none"`))
				}
			}
		}},
		{"trail/rewritten", "a line is changed", func(d *doctor) { d.find(func(l *Line) bool { return l.Type == Trail }).Raw[5] ^= 1 }},
	} {
		t.Run(c.rule+" "+c.name, func(t *testing.T) {
			t.Parallel()
			d := &doctor{must(Read(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(sample)))))))}
			c.alter(d)
			r := must(Check(d.lines))
			if c.rule == "" && len(r.Violations) > 0 || c.rule != "" && r.Violations[c.rule] == nil {
				t.Errorf("got:\n%v", r)
			}
		})
	}
}
