package judge

import (
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func TestPercentilesAreNeverLowAndAtMostOnePercentHigh(t *testing.T) {
	var odd, even Histogram
	for ms := 1; ms <= 1000; ms += 2 {
		odd.Add(time.Duration(ms) * time.Millisecond)
		even.Add(time.Duration(ms+1) * time.Millisecond)
	}
	odd.merge(even)
	if s := odd.Spread(); s.P50 < 0.5 || s.P50 > 0.505 || s.P99 < 0.99 || s.P99 > 1 || s.Max != 1 {
		t.Errorf("1 to 1000 ms give %+v", s)
	}
}

// A run is two loads and an observer that together keep every bound.
type run struct {
	first, second, seen Findings
	errs                []error
	extraMemory         int64
}

func (r *run) report(t *testing.T) *Report {
	s, err := scenario.Parse([]byte(`
		load = { sizes = [20000], batches = 3 }
		[bounds]
		publish = "2s"
		on_time = 0.999
		ack_p99 = "1s"
		ack_from_due = "2s"
		batch_entries = 19000
		expired = 1
		put_off = 0
		turned_away = 0
		lost_orders = 0
		issued = 19998
		goodput = 0.9
		overloaded = [2]
		usable = 0.9999
		signature = "3s"
		returning_p99 = "1s"
		fault_ack_p99 = "1s"
		new_p99 = "1s"
		calls = 3
		memory_mib = 300
		order_p99 = "1s"`))
	if err != nil {
		t.Fatal(err)
	}
	usage := map[int]process.Usage{1: {CPU: time.Second, PeakRSS: 300<<20 + r.extraMemory}, 2: {CPU: 2 * time.Second, PeakRSS: 1 << 20}}
	return NewReport(s, Merge(r.first, r.second, r.seen), usage, r.errs)
}

func goodRun() *run {
	half := func() Findings {
		load := Load{
			Planned: 20000, OnTime: 9999, Orders: 100, GoodIssued: Series[int]{100, 100, 90},
			Classes: map[string]*Outcomes{"honest": {Good: true, Offered: 10000, Issued: 9999, Refused: 1}},
		}
		for _, h := range []*Histogram{&load.Ack, &load.AckFromDue, &load.ReturningAck, &load.NewAck, &load.OrderAck, load.FaultAck.At(0)} {
			h.Add(time.Second)
		}
		return Findings{Version: Version, Load: load}
	}
	batch := Batch{Entries: 19998, Published: 2, Sites: 10000, Prompt: 9999, Signed: map[int]Seconds{1: 3}}
	return &run{first: half(), second: half(), seen: Findings{Log: &Log{Expired: 1, Batches: []Batch{batch, batch, batch}}}}
}

func TestReportHasTheDocumentedFigures(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	var fields map[string]json.RawMessage
	if err := errors.Join(goodRun().report(t).Deliver(io.Discard, path), ReadJSON(path, &fields)); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"violations": "[]", "issued": "19998", "rejected": "0", "wrongly_rejected": "0", "refused": "2", "deferred": "0",
		"unusable": "0", "issued_per_operator_cpu_s": "9999", "operator_peak_rss_mib": "300",
	} {
		if got := string(fields[name]); got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
}

func TestEachBoundIsEnforced(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Rule
	}{
		"one more failure": {func(r *run) { r.first.Load.Classes["honest"].Issued-- }, OutOfBounds},
		"deferred":         {func(r *run) { r.second.Load.OnTime -= 19 }, OutOfBounds},
		"diluted":          {func(r *run) { r.first.Load.Spare, r.second.Load.OnTime = 9999, 9989 }, OutOfBounds},
		"none timely":      {func(r *run) { r.first.Load.OnTime, r.second.Load.OnTime = 0, 0 }, OutOfBounds},
		"slow receipt":     {func(r *run) { r.second.Load.Ack.Add(1100 * time.Millisecond) }, Slow},
		"slow load":        {func(r *run) { r.second.Load.AckFromDue.Add(3 * time.Second) }, OutOfBounds},
		"small batch":      {func(r *run) { r.seen.Log.Batches[0].Entries = 1 }, Slow},
		"nothing expired":  {func(r *run) { r.seen.Log.Expired = 0 }, OutOfBounds},
		"no receipt timed": {func(r *run) { r.first.Load.Ack, r.second.Load.Ack = Histogram{}, Histogram{} }, OutOfBounds},
		"turned away":      {func(r *run) { r.first.Load.Classes["honest"].TurnedAway++ }, OutOfBounds},
		"put off":          {func(r *run) { r.first.Load.Classes["honest"].PutOff++ }, OutOfBounds},
		"lapsed":           {func(r *run) { r.second.Load.Lapsed = 201 }, OutOfBounds},
		"lost order":       {func(r *run) { r.second.Load.LostOrders++ }, OutOfBounds},
		"low goodput":      {func(r *run) { r.second.Load.GoodIssued[2]-- }, OutOfBounds},
		"usable late":      {func(r *run) { r.seen.Log.Batches[1].Prompt-- }, OutOfBounds},
		"slow newcomer":    {func(r *run) { r.second.Load.NewAck.Add(2 * time.Second) }, OutOfBounds},
		"few issued": {func(r *run) {
			r.first.Load.Classes = map[string]*Outcomes{"honest": {Good: true, Offered: 9998, Issued: 9998}, "bad": {Offered: 2}}
		}, OutOfBounds},
		"empty batch":     {func(r *run) { r.seen.Log.Batches[0].Entries = 0 }, OutOfBounds},
		"no goodput":      {func(r *run) { r.first.Load.GoodIssued[2], r.second.Load.GoodIssued[2] = 0, 0 }, OutOfBounds},
		"late signer":     {func(r *run) { r.seen.Log.Batches[0].Signed[2] = 3.1 }, OutOfBounds},
		"slow return":     {func(r *run) { r.second.Load.ReturningAck.Add(2 * time.Second) }, OutOfBounds},
		"never served":    {func(r *run) { r.second.Load.NewAck.Add(Never) }, OutOfBounds},
		"many calls":      {func(r *run) { r.second.Load.WaitingCalls.Add(4) }, OutOfBounds},
		"much memory":     {func(r *run) { r.extraMemory = 1 << 20 }, OutOfBounds},
		"slow at a fault": {func(r *run) { r.second.Load.FaultAck.At(1).Add(2 * time.Second) }, OutOfBounds},
		"slow order":      {func(r *run) { r.second.Load.OrderAck.Add(2 * time.Second) }, Slow},
		"false reason":    {func(r *run) { r.second.Load.FalseReasons.Count++ }, FalseReason},
		"late":            {func(r *run) { r.seen.Log.Batches[0].Published = 2.001 }, Late},
		"missing shard":   {func(r *run) { r.second = Findings{} }, IncompleteTrial},
		"no load":         {func(r *run) { r.first, r.second = Findings{}, Findings{} }, IncompleteTrial},
		"no observer":     {func(r *run) { r.seen = Findings{} }, IncompleteTrial},
		"crash":           {func(r *run) { r.errs = []error{errors.New("operator 1 crashed")} }, IncompleteTrial},
		"found elsewhere": {func(r *run) { r.second.Violations = []Violation{{Rule: Forgotten, Count: 1}} }, Forgotten},
	} {
		r := goodRun()
		c.spoil(r)
		report := r.report(t)
		if report.Err() == nil || !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == c.want }) {
			t.Errorf("%s: the violations are %+v, want %s", name, report.Violations, c.want)
		}
		if report.AllowSlow(); (report.Err() == nil) != (c.want == Slow) {
			t.Errorf("%s: where it may be slow, the violations are %+v", name, report.Violations)
		}
	}
}

func TestFindingsStaySmall(t *testing.T) {
	var v Violations
	for i := range 1000 {
		v.Addf(Gap, "%d", i)
	}
	path := filepath.Join(t.TempDir(), "findings.json")
	if err := (Findings{Version: Version, Violations: v.List()}).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	f, err := ReadFindings(path)
	if list := Merge(f, f).Violations; err != nil || len(list) != 1 || list[0].Count != 2000 || len(list[0].Examples) != maxExamples {
		t.Errorf("got %+v, %v", list, err)
	}
}

func TestOnlyLapsesInAnOutageHaveTheirOwnShare(t *testing.T) {
	for _, c := range []struct{ lapsed, inOutage, want int }{{10, 10, 0}, {11, 11, 1}, {2, 1, 1}} {
		var v Violations
		r := &Report{Good: 100, Lapsed: c.lapsed, LapsedInOutage: c.inOutage}
		if r.checkRequests(scenario.Bounds{LapsedInOutage: 0.1}, &v); len(v.List()) != c.want {
			t.Errorf("with %+v it found %v", c, v.List())
		}
	}
}

func TestAKnownShortfallExcusesNoMore(t *testing.T) {
	for issued, want := range map[int]Rule{300: Slow, 299: OutOfBounds} {
		var v Violations
		(&Report{Good: issued}).checkSpeed(&scenario.Scenario{Bounds: scenario.Bounds{Issued: 700, KnownShortfall: 400}}, &v)
		if got := v.List(); len(got) != 1 || got[0].Rule != want {
			t.Errorf("with %d issued it found %v", issued, got)
		}
	}
}
