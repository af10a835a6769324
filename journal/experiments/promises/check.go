package main

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math/bits"
	"net/http"
	"slices"
	"strings"
)

// A judge holds a record, without what liars said.
type judge struct {
	events   []event
	liars    uint64
	refusals []event
	entries  map[string][]event // by name
	// weighed counts the cases that each rule has had, and broken has those that failed.
	weighed map[string]int
	broken  map[string][]string
}

func check(events []event) *judge {
	j := &judge{entries: map[string][]event{}, weighed: map[string]int{}, broken: map[string][]string{}}
	for _, e := range events {
		if e.Kind == "liar" {
			j.liars |= 1 << e.Op
		} else if j.liars>>e.Op&1 == 0 {
			j.events = append(j.events, e)
		}
	}
	for _, e := range j.of("entry") {
		j.entries[e.Name] = append(j.entries[e.Name], e)
	}
	j.refusals = j.of("refusal")
	j.checkEntries()
	j.checkKeys()
	j.checkOrders()
	j.checkRequests()
	j.checkRevocations()
	j.checkRefusals()
	j.checkBindings()
	j.checkSources()
	for _, e := range j.of("start", "exit", "unhealthy", "stale") {
		j.expect("process/recovers", e.Kind == "start", e)
	}
	j.expect("run/lies-told", len(j.of("lie")) > 0)
	return j
}

func (j *judge) of(kinds ...string) (events []event) {
	for _, e := range j.events {
		if slices.Contains(kinds, e.Kind) {
			events = append(events, e)
		}
	}
	return events
}

// first indexes events, and keeps the earliest for each key but "".
func first(events []event, key func(event) string) map[string]event {
	index := map[string]event{}
	for _, e := range slices.Backward(events) {
		index[key(e)] = e
	}
	delete(index, "")
	return index
}

func when(holds bool, key string) string {
	if holds {
		return key
	}
	return ""
}

func (j *judge) expect(rule string, holds bool, evidence ...event) {
	if j.weighed[rule]++; !holds {
		j.broken[rule] = append(j.broken[rule], fmt.Sprint(evidence))
	}
}

func (j *judge) entered(e event) bool {
	return slices.ContainsFunc(j.entries[e.Name], func(entry event) bool { return entry.Key == e.Key && (e.Index == 0 || e.Index == entry.Index) })
}

func (j *judge) checkEntries() {
	asked := first(j.of("ask"), func(e event) string { return e.Name + e.Key })
	visits := first(j.of("visit"), func(e event) string { return fmt.Sprint(e.Name, e.Op) })
	for _, e := range j.of("entry") {
		_, ok := asked[e.Name+e.Key]
		j.expect("entry/asked-for", ok, e)
		j.expect("entry/one-key", e.Key == j.entries[e.Name][0].Key, e, j.entries[e.Name][0])
		named, shown := 0, true
		for _, op := range everyone {
			if _, visited := visits[fmt.Sprint(e.Name, op)]; e.Validators>>op&1 == 1 {
				named, shown = named+1, shown && (visited || j.liars>>op&1 == 1)
			}
		}
		j.expect("entry/five-validated", named >= 5 && shown, e)
	}
	for _, e := range j.of("native", "certificate") {
		if e.Status == "included" || e.Kind == "certificate" && e.Code == http.StatusOK {
			j.expect("entry/as-acknowledged", j.entered(e), e)
		}
	}
}

// ownCopyAfter is how long a door must ask its peers before it may go by its own copy of the accounts.
const ownCopyAfter = 5

func (j *judge) checkKeys() {
	tried := first(j.of("retire"), func(e event) string { return e.Signer })
	ended := first(j.of("retire"), func(e event) string { return when(e.ok(), e.Signer) })
	for _, e := range first(j.of("ask"), func(e event) string { return e.Name + e.Key }) {
		if end, ok := ended[e.Signer]; ok && e.From > end.To {
			j.expect("key/former-gets-no-entry", !j.entered(e), e, end)
		}
	}
	for _, e := range j.of("order", "finalize", "account", "poll", "certificate", "bulk", "authz", "challenge") {
		if end, ok := ended[e.Signer]; ok && e.From > end.To && e.Code != 0 {
			j.expect("key/former-is-refused", !e.ok() || e.Kind == "order" && e.To-e.From >= ownCopyAfter, e, end)
		} else if try, ok := tried[e.Signer]; (!ok || e.To < try.From) && e.final() {
			j.expect("key/present-is-taken", e.Problem != "accountDoesNotExist" && e.Problem != "unauthorized" && (e.Problem != "malformed" || e.Code == http.StatusNotFound), e)
		}
	}
}

func (j *judge) checkOrders() {
	keeping := float64(j.of("keeping")[0].End)
	made := first(j.of("order"), func(e event) string { return e.Name })
	answers := j.of("poll", "finalize", "certificate")
	valid := first(answers, func(e event) string { return when(e.Status == "valid", e.Name) })
	for _, e := range answers {
		if e.Kind == "finalize" && e.Status == "valid" {
			j.expect("order/valid-for-its-key", j.entered(e), e)
		}
		issued, ok := valid[e.Name]
		if !ok || !e.final() || e.Code == http.StatusTooManyRequests || e.To > made[e.Name].From+keeping {
			continue
		}
		j.expect("order/one-end", e.Status != "invalid", e, issued)
		if e.Status == "valid" {
			j.expect("order/alike", e.Body == issued.Body, e, issued)
		}
		if e.From > issued.To && (e.Kind != "finalize" || j.entered(e) && !j.refuses(e)) {
			j.expect("order/kept", e.ok() && e.Status != "pending" && e.Status != "ready", e, issued)
		}
	}
	willing := map[string]uint64{} // the honest operators that are up at the end, and do not refuse the name
	for _, e := range j.of("outcome") {
		if !j.refuses(e) {
			willing[e.Name] |= 1 << e.Op
		}
	}
	for _, e := range j.of("outcome") {
		if e.To < made[e.Name].From+keeping {
			waits := e.Status == "processing" && bits.OnesCount64(willing[e.Name]) < 5
			j.expect("order/issued-everywhere", e.Status == "valid" || waits, append([]event{e, made[e.Name]}, j.entries[e.Name]...)...)
		}
	}
}

// checkRequests tests that no door takes back what one has acknowledged. One that lags may still say "pending".
func (j *judge) checkRequests() {
	answers := j.of("native", "revocation")
	acknowledged := first(answers, func(e event) string { return when(e.Status == "included" || e.Status == "revoked", e.ID) })
	for _, e := range answers {
		if ack, ok := acknowledged[e.ID]; ok && e.From > ack.To && e.final() && e.Problem != "tryLater" && e.Status != "pending" {
			j.expect(e.Kind+"/kept", e.Status == ack.Status && e.Batch == ack.Batch || e.Problem == "rejectedIdentifier" && j.refuses(e), e, ack)
		}
	}
}

func (j *judge) checkRevocations() {
	byIndex, byName := func(e event) string { return fmt.Sprint(e.Index) }, func(e event) string { return e.Name }
	listed, entries, rightful := first(j.of("listed"), byIndex), first(j.of("entry"), byIndex), first(j.of("owner revokes"), byName)
	for index, e := range listed {
		_, ok := rightful[entries[index].Name]
		j.expect("list/by-right", ok, e, entries[index])
	}
	closed := uint64(len(j.of("closed")))
	for _, e := range j.of("revocation") {
		if _, ok := rightful[e.Name]; ok {
			j.expect("revocation/owner-is-heard", e.Status != "rejected" && e.Problem != "unauthorized" && e.Problem != "malformed", e)
		} else {
			j.expect("revocation/stranger-is-not", e.Status != "revoked", e)
		}
		for _, entry := range j.entries[e.Name] {
			if in, ok := listed[byIndex(entry)]; e.Status == "revoked" && e.Batch < closed {
				j.expect("list/as-acknowledged", ok && in.Batch <= e.Batch, e, entry)
			}
		}
	}
}

func (j *judge) refuses(e event) bool {
	return slices.ContainsFunc(j.refusals, func(r event) bool { return r.Op == e.Op && strings.HasSuffix(e.Name, "."+r.Name) })
}

func (j *judge) checkRefusals() {
	for _, refusal := range j.refusals { // All are in force before the load begins.
		for _, e := range j.of("entry", "order") {
			if !strings.HasSuffix(e.Name, "."+refusal.Name) {
				continue
			}
			if e.Kind == "entry" {
				j.expect("refusal/never-validator", e.Validators>>refusal.Op&1 == 0, e, refusal)
			} else if e.Op == refusal.Op && e.final() {
				j.expect("refusal/no-order", !e.ok(), e)
			}
		}
	}
	for _, e := range j.of("order") {
		if e.Problem == "rejectedIdentifier" {
			j.expect("refusal/its-own", j.refuses(e), e)
		}
	}
}

func (j *judge) checkBindings() {
	for _, e := range j.of("register") {
		if e.final() && (e.Aim == "wrong binding" || e.Aim == "right binding") {
			j.expect("binding/checked", e.ok() == (e.Aim == "right binding"), e)
		}
	}
	faults, starts := j.of("fault"), j.of("start")
	bound := first(j.of("register"), func(e event) string { return when(e.Aim == "right binding", e.Signer) })
	taken := first(j.of("bulk"), func(e event) string { return when(e.ok(), e.Signer) })
	for _, e := range j.of("bulk") {
		earlier, ok := taken[e.Signer]
		lost := slices.ContainsFunc(faults, func(f event) bool {
			return f.Op == e.Op && f.To > bound[e.Signer].From && f.To < e.To && (strings.HasPrefix(f.Detail, "acme ") || strings.HasPrefix(f.Detail, ". "))
		})
		restarted := slices.ContainsFunc(starts, func(s event) bool { return s.Op == e.Op && s.To > earlier.From && s.To < e.To })
		switch {
		case !e.final():
		case e.Aim == "right" && !lost:
			j.expect("binding/lifts-the-limit", e.ok(), e, bound[e.Signer])
		case e.Aim != "right" && ok && e.From > earlier.To && !restarted:
			j.expect("binding/lifts-no-other", !e.ok(), e, earlier)
		}
	}
}

func (j *judge) checkSources() {
	leaves := slices.Repeat([][]byte{leaf(make([]byte, 4))}, int(j.of("log")[0].End))
	for _, e := range j.of("entry") {
		leaves[e.Index] = get(hex.DecodeString(e.Hash))
	}
	roots := map[[2]uint64]string{}
	announced := map[string]event{} // by source, since its start
	for _, e := range j.of("checkpoint", "tile", "bundle", "inclusion", "start") {
		if span := [2]uint64{e.Index, e.End}; e.ok() {
			if e.Kind == "inclusion" {
				span[0] = 0
			}
			if roots[span] == "" && e.End <= uint64(len(leaves)) {
				roots[span] = hex.EncodeToString(root(leaves[span[0]:e.End]))
			}
			j.expect("log/same-bytes", e.Hash == roots[span], e)
		}
		switch {
		case e.Kind == "inclusion":
			j.expect("entry/proof", e.End <= uint64(len(leaves)) && e.Index < e.End && climb(leaves[e.Index], e.Index, e.End, e.Proof) == e.Hash, e)
		case e.Kind == "start" || e.Kind == "checkpoint":
			announced[e.At] = e
		case e.final() && e.End <= announced[e.At].End:
			j.expect("log/whole", e.ok(), e, announced[e.At])
		}
	}
}

// report prints the verdict. A rule that had no case fails the run too.
func report(events []event) bool {
	j, ok := check(events), true
	fmt.Printf("%d events, %d entries, %d faults\n", len(events), len(j.of("entry")), len(j.of("fault")))
	for _, rule := range slices.Sorted(maps.Keys(forgeries)) {
		switch cases := j.broken[rule]; {
		case len(cases) > 0:
			fmt.Printf("BROKEN %s (%d of %d)\n    %s\n", rule, len(cases), j.weighed[rule], strings.Join(cases[:min(3, len(cases))], "\n    "))
		case strings.HasPrefix(rule, "list/") && len(j.of("closed")) == 0:
			fmt.Println("no batch closed for", rule)
		case j.weighed[rule] == 0:
			ok = false
			fmt.Println("UNTESTED", rule)
		default:
			fmt.Printf("kept %s (%d)\n", rule, j.weighed[rule])
		}
	}
	return ok && len(j.broken) == 0
}
