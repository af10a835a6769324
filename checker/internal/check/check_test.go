package check

import (
	"bytes"
	"encoding/base64"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

func TestRealRecordPasses(t *testing.T) {
	r := must(Run(must(record.Find("testdata")), Options{Deadline: time.Minute}))
	if len(r.Violations) > 0 || r.Counts["log entries"] != 12 || r.Counts["standalone certificates"] < 12 || r.Counts["compact certificates"] < 12 ||
		r.Counts["acknowledgements by a signed slice"]+r.Counts["ACME orders whose finalize said valid"] != 12 || r.Counts["roots of the whole log"] < 8 {
		t.Error(r)
	}
}

type doctoring struct {
	rule, name string // with no rule, the record must still pass
	alter      func(*doctor)
}

func tryEach(t *testing.T, cases []doctoring) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			d := newDoctor()
			c.alter(d)
			r := d.check(t)
			if c.rule == "" && len(r.Violations) > 0 || c.rule != "" && r.Violations[c.rule] == nil {
				t.Errorf("want the violation %q, got:\n%v", c.rule, r)
			}
		})
	}
}

func TestValidatedAndSigned(t *testing.T) {
	unasked := func(d *doctor) { d.drop("shown", "site", d.good, "operator", 3) }
	tryEach(t, []doctoring{
		{"P1/unvalidated", "a validator never asked", unasked},
		{"", "a liar never asked", func(d *doctor) { unasked(d); d.declareLiar(3) }},
		{"P1/unvalidated", "a validator saw another site's answer", func(d *doctor) {
			shown := d.all("shown", "operator", 3)
			change(d.all("shown", "site", d.good, "operator", 3), "answer", shown[len(shown)-1]["answer"])
		}},
		{"P1/unvalidated", "a validator asked after signing", func(d *doctor) {
			change(d.all("shown", "site", d.good, "operator", 3), "time", d.policy.Close(1))
		}},
		{"P1/unvalidated", "a validator asked after the slice, and before the close", func(d *doctor) {
			change(d.all("shown", "site", d.good, "operator", 3), "time", d.first("ack", "site", d.good).time().Add(2*skew))
		}},
		{"P1/unvalidated", "one name of two was not checked", func(d *doctor) {
			for _, l := range d.all("request", "expect", "issued") {
				if names := l["names"].([]any); len(names) == 2 {
					d.drop("shown", "name", names[1], "operator", 3)
				}
			}
		}},
		{"P1/unvalidated", "CAA names another CA", func(d *doctor) {
			d.add("caa", line{"site": d.good, "operator": 3, "tag": "issue", "value": "other.test"})
		}},
		{"P1/wrongly-issued", "a bad site is issued", func(d *doctor) { d.first("request", "site", d.good)["expect"] = "rejected" }},
		{"P1/forged-entry", "nobody asked for an entry", func(d *doctor) { d.drop("request", "site", d.good) }},
		{"P1/forged-entry", "an entry may sign certificates", func(d *doctor) {
			entries := d.first("entries", "batch", 0)["entries"].([]any)
			raw := must(base64.StdEncoding.DecodeString(entries[0].(string)))
			entries[0] = bytes.Replace(raw, []byte{3, 2, 7, 0x80}, []byte{3, 2, 2, 0x84}, 1)
		}},
		{"P1/replayed", "entered before it was made", func(d *doctor) {
			late := d.all("request", "expect", "issued")[11]["site"]
			d.statuses(late)[0]["entries"] = []line{{"batch": 0, "index": 3}}
		}},
		{"P1/replayed", "entered after its lifetime", func(d *doctor) {
			d.statuses(d.good)[0]["entries"] = []line{{"batch": d.policy.Lifetime(0), "index": 999}}
		}},
		{"P1/bad-certificate", "the proof is altered", func(d *doctor) { d.statuses(d.good)[0].flip("certificate", 3) }},
		{"P1/bad-certificate", "it is another site's", func(d *doctor) {
			d.add("obtained", line{"site": d.rejected, "certificate": d.statuses(d.good)[0]["certificate"]})
		}},
		{"P1/bad-certificate", "four signed", func(d *doctor) { d.unsign(1, 2, 3) }},
		{"P1/bad-certificate", "a signature in it is altered", func(d *doctor) { d.first("obtained", "site", d.good).flip("certificate", 3) }},
		{"", "five signed", func(d *doctor) {
			d.unsign(1, 2)
			d.drop("seen")
			d.drop("ack")
			change(d.all("status"), "inclusion", nil)
		}},
	})
}

func TestOneHead(t *testing.T) {
	tryEach(t, []doctoring{
		{"P2/two-heads", "two quorums", func(d *doctor) { d.fork(0, firstHeadAt, 1, 2, 3, 4, 5) }},
		{"P2/signed-twice", "one operator signs another window", func(d *doctor) { d.fork(1, proposalAt, 2) }},
		{"", "a liar signs another window", func(d *doctor) { d.fork(1, proposalAt, 2); d.declareLiar(2) }},
		{"P2/signed-twice", "a later window changes an old head", func(d *doctor) { d.replace(2, firstHeadAt) }},
		{"P2/broken-chain", "the previous hash is wrong", func(d *doctor) { d.replace(2, previousAt) }},
		{"P2/broken-chain", "the root is not the log's", func(d *doctor) { d.replace(1, rootAt); d.drop("checkpoint") }},
		{"P2/two-heads", "two quorums for a slice", func(d *doctor) { d.forkSlice(1, proposalAt, 1, 2, 3, 4, 5) }},
		{"P2/signed-twice", "one operator signs another slice", func(d *doctor) { d.forkSlice(1, proposalAt, 2) }},
		{"", "a liar signs another slice", func(d *doctor) { d.forkSlice(1, proposalAt, 2); d.declareLiar(2) }},
		{"P2/broken-chain", "a slice does not follow the last", func(d *doctor) { d.replaceSlice(1, lastSliceAt) }},
		{"P2/broken-chain", "a slice's root is not the log's", func(d *doctor) { d.replaceSlice(1, rootAt); d.drop("obtained") }},
		{"P2/two-heads", "a checkpoint has another root", func(d *doctor) {
			d.add("checkpoint", line{"source": "operator-1", "raw": []byte("log\n257\n" + strings.Repeat("A", 43) + "=\n")})
		}},
		{"P2/not-on-disk", "signed after it had stopped", func(d *doctor) {
			d.disable("stop", d.policy.Close(1), 1)
			d.add("fault", line{"operator": 1, "action": "stopped", "time": d.policy.Start.Add(-time.Second)})
		}},
		{"P2/not-on-disk", "signed on a full disk", func(d *doctor) { d.disable("full-disk", d.policy.Close(1), 1) }},
		{"P2/decided-twice", "a second decision never leaves", func(d *doctor) {
			d.add("fault", line{"operator": 1, "action": "decide", "batch": 1, "detail": "00"})
		}},
	})
}

func TestNoGapsWholeOnTime(t *testing.T) {
	unpublish := func(n uint64) func(*doctor) {
		return func(d *doctor) { _, w := d.window(n); d.drop("signature", "window", w.Hash) }
	}
	tryEach(t, []doctoring{
		{"P3/gap", "a batch is skipped", unpublish(1)},
		{"P3/unsigned", "a window is served without a quorum", unpublish(2)},
		{"P3/gap", "the log stops", func(d *doctor) { d.first("run")["batches"] = 9 }},
		{"P3/partial", "an entry is missing", func(d *doctor) {
			l := d.first("entries", "batch", 0)
			l["entries"] = l["entries"].([]any)[1:]
		}},
		{"P3/partial", "a head has no entries", func(d *doctor) { change(d.all("served", "batch", 2), "error", "503") }},
		{"P3/partial", "a source has the head before the entries", func(d *doctor) {
			d.add("served", line{"source": "mirror-1", "batch": 2, "error": "the batch is missing: not copied yet"})
		}},
		{"P3/early", "served before the close", func(d *doctor) { l, _ := d.window(2); l["time"] = d.policy.Close(1) }},
		{"P3/early", "signed before the close", func(d *doctor) { _, w := d.window(2); d.sign(w, 1, d.policy.Close(1)) }},
		{"P3/early", "a slice is dated ahead", func(d *doctor) { d.first("slice")["time"] = d.policy.Start.Add(-2 * time.Second) }},
		{"P3/late", "eleven minutes", func(d *doctor) {
			change(d.all("served", "batch", 2), "time", d.policy.Close(2).Add(11*time.Minute))
		}},
		{"P3/without-quorum", "published with three down", func(d *doctor) { d.disable("kill", d.policy.Close(1), 1, 2, 3) }},
	})
}

func TestAcknowledgedSoIncluded(t *testing.T) {
	pending := func(published int) func(*doctor) {
		return func(d *doctor) {
			status := line{"id": d.statuses(d.good)[0]["id"], "state": "pending"}
			d.add("status", line{"site": d.good, "operator": 1, "published": published, "status": status})
		}
	}
	tryEach(t, []doctoring{
		{"P4/unsettled", "no outcome", func(d *doctor) { d.drop("status", "site", d.good) }},
		{"P4/outcomes-differ", "pending after its batch", pending(1)},
		{"", "pending before that", pending(0)},
		{"P4/forgotten", "unknown after its batch", func(d *doctor) {
			d.add("status", line{"site": d.good, "operator": 7, "published": 1, "error": "unknownRequest"})
		}},
		{"P4/forgotten", "unknown to a signer", func(d *doctor) {
			d.add("status", line{"site": d.good, "operator": d.signer(d.good), "error": "unknownRequest"})
		}},
		{"P4/outcomes-differ", "two operators differ", func(d *doctor) {
			other := maps.Clone(d.statuses(d.good)[0])
			other["batch"] = 1
			d.add("status", line{"site": d.good, "operator": 1, "status": other})
		}},
		{"P4/outcomes-differ", "rejected but in the log", func(d *doctor) { change(d.statuses(d.good), "state", "rejected") }},
		{"P4/outcomes-differ", "included but not in the log", func(d *doctor) { change(d.statuses(d.rejected), "state", "included") }},
		{"P4/entered-twice", "entered again after its certificate", func(d *doctor) {
			d.statuses(d.good)[0]["entries"] = []line{{"batch": 2, "index": 768, "validators": []int{1, 2, 3, 4, 5}}}
		}},
		{"P4/bad-receipt", "no inclusion", func(d *doctor) { delete(d.first("ack", "site", d.good), "inclusion") }},
		{"P4/bad-receipt", "four signers", func(d *doctor) { d.inclusion(d.good)["signers"] = d.inclusion(d.good)["signers"].([]any)[:4] }},
		{"P4/bad-receipt", "signers that never signed", func(d *doctor) { d.drop("signature", "slice", d.inclusion(d.good)["slice"]) }},
		{"P4/bad-receipt", "other validators", func(d *doctor) { d.inclusion(d.good).inner("entry")["validators"] = []int{1, 2, 3, 4, 5} }},
		{"P4/bad-receipt", "another request's inclusion", func(d *doctor) {
			d.add("ack", line{"site": d.rejected, "operator": 1, "inclusion": d.inclusion(d.good)})
		}},
		{"P4/without-quorum", "acknowledged with three down", func(d *doctor) { d.disable("kill", d.policy.Close(1), 1, 2, 3) }},
		{"P4/not-on-disk", "signed for on a full disk", func(d *doctor) { d.disable("full-disk", d.policy.Close(1), d.signer(d.good)) }},
		{"P4/forgotten", "expired within its lifetime", func(d *doctor) { d.add("status", line{"site": d.good, "operator": 1, "error": "expired"}) }},
		{"P4/forgotten", "expired after its lifetime", func(d *doctor) {
			d.add("status", line{"site": d.good, "operator": 1, "error": "expired", "time": d.policy.Close(d.policy.Lifetime(0))})
		}},
		{"P4/outcomes-differ", "an answer is about another request", func(d *doctor) { d.statuses(d.good)[0]["id"] = d.statuses(d.rejected)[0]["id"] }},
	})
}

func TestRejections(t *testing.T) {
	// keep leaves each rejection with the noes of so many operators.
	keep := func(d *doctor, noes int) {
		for _, status := range d.statuses(d.rejected) {
			status["verdicts"] = status["verdicts"].([]any)[:noes]
		}
	}
	tryEach(t, []doctoring{
		{"P4/no-reason", "a bare rejection", func(d *doctor) { change(d.statuses(d.rejected), "detail", "") }},
		{"P4/no-reason", "rejected with a quorum of yes", func(d *doctor) {
			var verdicts []line
			for operator := 1; operator <= 5; operator++ {
				verdicts = append(verdicts, line{"operator": operator, "yes": true})
			}
			change(d.statuses(d.rejected), "verdicts", verdicts)
		}},
		{"P4/no-reason", "two noes", func(d *doctor) { keep(d, 2) }},
		{"P4/no-reason", "two noes that fault the site", func(d *doctor) {
			for _, verdict := range d.statuses(d.rejected)[0]["verdicts"].([]any)[2:] {
				verdict.(map[string]any)["problem"] = "serverInternal"
			}
		}},
		{"", "two noes, and the others could not answer", func(d *doctor) {
			keep(d, 2)
			d.disable("slow-cpu", d.policy.Close(9), 1, 2, 3, 4, 5, 6, 7)
		}},
		{"P4/outcomes-differ", "the owner believes a false rejection", func(d *doctor) { d.add("obtained", line{"site": d.good, "rejected": true}) }},
		{"P4/good-rejected", "a good request is rejected, whatever the bounds", func(d *doctor) {
			d.options.Failed, d.options.Refused = 1, 1
			d.first("request", "site", d.rejected)["expect"] = "issued"
		}},
	})
}

func TestACMEOrders(t *testing.T) {
	ack := func(d *doctor) line { return d.first("ack", "site", d.ordered) }
	borrowed := func(d *doctor) { ack(d)["id"] = d.first("request", "site", d.good)["id"] }
	// lost leaves no trace of the order's entry.
	lost := func(state, end string) func(*doctor) {
		return func(d *doctor) {
			ack(d)["state"] = state
			d.drop("entries")
			d.drop("status", "site", d.ordered)
			maps.Copy(d.first("obtained", "site", d.ordered), line{"certificate": nil, "error": end})
		}
	}
	tryEach(t, []doctoring{
		{"P4/bad-receipt", "another request's ID", borrowed},
		{"", "the same from a lying door", func(d *doctor) { borrowed(d); d.declareLiar(2); ack(d)["operator"] = 2 }},
		{"", "processing, and then included", func(d *doctor) { ack(d)["state"] = "processing" }},
		{"P4/bad-receipt", "valid with no entry", lost("valid", "")},
		{"P4/unsettled", "processing for ever", lost("processing", "context deadline exceeded")},
		{"P4/good-rejected", "processing, and then invalid", lost("processing", "the order is invalid")},
		{"P4/outcomes-differ", "invalid before its second batch has closed", lost("processing", "the order is invalid")},
		{"P4/unsettled", "no outcome", func(d *doctor) { d.drop("status", "site", d.ordered) }},
		{"P4/early-receipt", "acknowledged on four passes", func(d *doctor) {
			for operator := 1; operator <= 3; operator++ {
				change(d.all("shown", "site", d.ordered, "operator", operator), "time", ack(d).time().Add(2*skew))
			}
		}},
		{"P4/good-failed", "included, but its client never gets the certificate", func(d *doctor) {
			delete(d.first("obtained", "site", d.ordered), "certificate")
		}},
		{"P1/unvalidated", "a validator saw the account's answer to another order", func(d *doctor) {
			for _, l := range d.all("shown", "site", d.ordered, "operator", 3) {
				l["answer"] = "other" + l["answer"].(string)[5:]
			}
		}},
	})
}

func TestViews(t *testing.T) {
	back := func(d *doctor) { d.view(2, 7); d.view(1, 7) }
	tryEach(t, []doctoring{
		{"", "it only grows", func(d *doctor) { d.view(1, 5); d.view(1, 6); d.view(2, 7) }},
		{"P3/withdrawn", "an older window", back},
		{"", "an older window from an old disk", func(d *doctor) {
			back(d)
			d.add("fault", line{"operator": 1, "action": "end-old-disk", "time": d.policy.Close(15)})
		}},
		{"P3/withdrawn", "a signer is dropped", func(d *doctor) { d.view(1, 7); d.view(2, 6) }},
		{"P3/unsigned", "four signers", func(d *doctor) { d.view(1, 4) }},
		{"P5/wrong-bytes", "a bad signature", func(d *doctor) { d.view(1, 7).flip("raw", 9) }},
		{"P5/wrong-bytes", "cut short", func(d *doctor) { l := d.view(1, 7); l.set("raw", l.bytes("raw")[:9000]) }},
	})
}

// The record has 12 good requests. Each case adds one, which has no certificate.
func TestRefusalIsNotRejection(t *testing.T) {
	rejected := func(d *doctor) {
		d.options.Refused = 0.95
		d.first("request", "site", d.rejected)["expect"] = "issued"
	}
	unanswered := func(d *doctor) {
		rejected(d)
		d.drop("status", "site", d.rejected)
		d.drop("obtained", "site", d.rejected)
		d.drop("ack", "site", d.rejected)
	}
	refuse := func(d *doctor) { d.add("ack", line{"site": d.rejected, "error": "busy"}) }
	refused := func(share float64) func(*doctor) {
		return func(d *doctor) { unanswered(d); refuse(d); d.options.Refused = share }
	}
	tryEach(t, []doctoring{
		{"", "refused within the share", refused(0.08)},
		{"P4/good-failed", "refused beyond the share", refused(0.07)},
		{"P4/good-failed", "refused when none may be", refused(0)},
		{"P4/good-failed", "rejected when refusals are allowed", rejected},
		{"P4/good-rejected", "refused, and then rejected", func(d *doctor) { rejected(d); refuse(d) }},
		{"P4/good-failed", "neither refused nor acknowledged", unanswered},
	})
}

func TestMirrors(t *testing.T) {
	wrong := func(source string) func(*doctor) {
		return func(d *doctor) {
			d.declareLiar(2)
			d.first("served", "source", source, "batch", 0)["root"] = d.first("served", "batch", 2)["root"]
		}
	}
	tryEach(t, []doctoring{
		{"P5/wrong-bytes", "a mirror serves other entries", wrong("mirror-1")},
		{"", "a liar serves other entries", wrong("operator-2")},
		{"P5/stale", "a mirror withholds a batch", func(d *doctor) { d.drop("served", "source", "mirror-1", "batch", 2) }},
		{"P5/not-in-log", "an owner is told another index", func(d *doctor) {
			d.statuses(d.good)[0]["entries"] = []line{{"batch": 0, "index": 99}}
		}},
	})
}

func TestSoundnessOfTheRecord(t *testing.T) {
	tryEach(t, []doctoring{
		{"", "shuffled over two directories", func(*doctor) {}},
		{"record/incomplete", "cut short", func(d *doctor) { d.cut = true }},
		{"record/inconsistent", "a window signature is forged", func(d *doctor) { d.first("signature").flip("raw", 4000) }},
		{"record/inconsistent", "a cosignature is forged", func(d *doctor) { d.first("signature").flip("raw", 2000) }},
		{"record/inconsistent", "a request is not what its line says", func(d *doctor) { d.first("request")["names"] = []string{"a.test"} }},
	})
}

// An owner gives up on one order, and makes another with a new key.
func TestSecondAttempt(t *testing.T) {
	refused := func(d *doctor) {
		other := maps.Clone(d.first("request", "site", d.ordered))
		other["attempt"], other["key"] = 1, d.first("request", "site", d.good)["key"]
		d.add("request", other)
		d.add("order", line{"site": d.ordered, "attempt": 1, "operator": 1, "order": "http://door/order/" + strings.Repeat("ab", 32)})
		d.add("ack", line{"site": d.ordered, "attempt": 1, "error": "busy"})
	}
	tryEach(t, []doctoring{
		{"", "one attempt is refused", refused},
		{"record/inconsistent", "a line about no attempt", func(d *doctor) { d.add("ack", line{"site": d.good, "attempt": 1, "error": "busy"}) }},
	})
}

func TestAnotherAttemptExcusesOnlyARefusal(t *testing.T) {
	issued := &site{expect: "issued", certified: placements{{}}}
	issued.acknowledged = true
	for _, acknowledged := range []bool{false, true} {
		first := &site{expect: "issued"}
		first.acknowledged, first.refused = acknowledged, !acknowledged
		c := &checker{Report: NewReport(""), sites: map[uint64][]*site{1: {first, issued}}}
		c.checkRun(nil)
		if failed := c.Violations["P4/good-failed"] != nil; failed != acknowledged {
			t.Errorf("the first attempt is acknowledged: %v, and counts as failed: %v", acknowledged, failed)
		}
	}
}

// Validator 5 signed a slice, and was gone by the close.
func TestACertificateIsNotStranded(t *testing.T) {
	for size, stranded := range map[uint64]bool{0: true, 256: true, 257: false} {
		d := newDoctor()
		_, w := d.window(0)
		c := &checker{
			Report: NewReport(""), policy: d.policy, batches: map[uint64]*batch{0: {window: &window{Window: w}}},
			signers: map[head]format.Set{{0, w.Newest()}: format.SetOf(1, 2, 3, 4, 6, 7)},
			served:  reach{5: size}, viewed: reach{1: 1, 2: 1, 3: 1, 4: 1, 6: 1},
		}
		s := &site{names: []string{"a.test"}}
		s.complete, s.completed = placement{0, 256, format.SetOf(1, 2, 3, 4, 5)}, d.policy.Start
		if c.checkNotStranded(s); (c.Violations["P4/stranded"] != nil) != stranded {
			t.Errorf("with a signed size of %d: %v", size, c.Report)
		}
	}
}

func TestARunThatEndsInAnOpenBatch(t *testing.T) {
	unclosed := func(open bool) func(*doctor) {
		return func(d *doctor) { d.first("run")["batches"], d.first("run")["open"] = len(d.all("window"))+1, open }
	}
	tryEach(t, []doctoring{{"", "says so", unclosed(true)}, {"P3/gap", "does not say so", unclosed(false)}})
}

func TestOneOrderOneKey(t *testing.T) {
	entered := func(order byte) *site {
		return &site{names: []string{"a.test"}, lastOrder: format.Hash{order}, ordered: time.Now(), logged: placements{{}}}
	}
	lost := entered(1)
	lost.logged = nil
	for name, c := range map[string]struct {
		attempts []*site
		broken   bool
	}{
		"two orders, both entered": {[]*site{entered(1), entered(2)}, false},
		"a race that one key won":  {[]*site{entered(1), lost}, false},
		"a race that both won":     {[]*site{entered(1), entered(1)}, true},
	} {
		checker := &checker{Report: NewReport("")}
		checker.checkOneKey(c.attempts)
		if broken := checker.Violations["P4/two-keys"] != nil; broken != c.broken {
			t.Errorf("%s: broken is %v", name, broken)
		}
	}
}

func TestOutcomesAreKeptForSevenDays(t *testing.T) {
	expired := func(after time.Duration) func(*doctor) {
		return func(d *doctor) {
			d.add("status", line{"site": d.good, "operator": 1, "error": "expired", "time": d.policy.Close(0).Add(after)})
		}
	}
	tryEach(t, []doctoring{
		{"P4/forgotten", "an hour too soon", expired(167 * time.Hour)},
		{"", "after seven days", expired(168 * time.Hour)},
	})
}

func TestANewValidatorExcusesNoRepeatOfAStandaloneCertificate(t *testing.T) {
	five := format.SetOf(1, 2, 3, 4, 5)
	for cosigners, needless := range map[format.Set]bool{0: false, five: true, format.SetOf(2, 3, 4, 5, 6): false} {
		c := &checker{Report: NewReport(""), policy: newDoctor().policy, liars: format.SetOf(6), batches: map[uint64]*batch{0: {}, 1: {}}}
		s := &site{names: []string{"a.test"}}
		s.complete, s.completed, s.cosigners = placement{0, 256, five | c.liars}, c.policy.Start, cosigners
		if c.checkAgainstLog(s, placements{s.complete, {1, 512, five | format.SetOf(7)}}); (c.Violations["P4/entered-twice"] != nil) != needless {
			t.Errorf("with the signatures of %v: %v", cosigners, c.Report)
		}
	}
}
