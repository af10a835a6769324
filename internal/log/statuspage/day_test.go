package statuspage

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// withDays is a consortium in which some operators have an account of the day.
type withDays struct {
	*consortium
	reports map[int]day.Report
}

func (c withDays) RoundTrip(r *http.Request) (*http.Response, error) {
	for number, report := range c.reports {
		if r.URL.String() == c.Policy.Operator(number).URL+day.Path {
			w := httptest.NewRecorder()
			err := json.NewEncoder(w).Encode(report)
			return w.Result(), err
		}
	}
	return c.consortium.RoundTrip(r)
}

func TestThePageSaysHowTheDayWent(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	c := withDays{&consortium{Issuer: f.Issuer}, map[int]day.Report{}}
	for number := 1; number <= 5; number++ {
		c.reports[number] = day.Report{1: {Rejected: 2, Waits: day.Waits{4: 50}, Absent: map[int]uint32{7: 600}, Behind: map[int]uint32{6: 30}}}
	}
	c.reports[7] = day.Report{ // It was cut off.
		1: {Absent: map[int]uint32{1: 600, 2: 600, 3: 600, 4: 600, 5: 600, 6: 600}},
		2: {Rejected: 1, Waits: day.Waits{20: 1}},
	}
	page := New(Options{Store: f.Store, HTTP: &http.Client{Transport: c}, Now: time.Now})
	wantText(t, submit(page, nil), http.StatusOK,
		"The last 3 hours", "Issued 12 Rejected 11 Usual wait 2.0 s 99% within 2.0 s Worst wait 32 s",
		clock(f.Policy.Close(0))+" 2 10 2.0 s 2.0 s operator-6 behind 30 s, operator-7 absent 10 min "+clock(f.Policy.Start)+" 10 – – –",
		"!operator-1 absent", "operators 1, 2, 3, 4, 5, 7")
}

func TestThePageGivesEachOperatorsDelay(t *testing.T) {
	l := logtest.New(t)
	w := l.Append(1, logtest.Everyone&^policy.Set(0).With(7))
	late, err := window.Sign(l.Policy(), w, 7, policytest.Keys(7, 0).Cosign, l.Policy().Close(0).Add(3*time.Second))
	logtest.Must(t, err)
	logtest.Must(t, l.Publish(&window.Signed{Window: w, Signatures: []window.Signature{late}}))
	page := New(Options{Store: l.Store, HTTP: http.DefaultClient, Now: time.Now})
	if body := submit(page, nil).Body.String(); strings.Count(body, "usually signs within 4 s, at worst 4 s") != 1 || strings.Count(body, "usually signs within 1 s") != 6 {
		t.Errorf("the page is %s", body)
	}
}

func TestABarIsWideEnoughForAPhone(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	batches := make([]summary, 336)
	for i := range batches {
		batches[i] = summary{Number: uint64(i + 4), Size: 10, Within: time.Second}
	}
	batches[100].Within = time.Hour
	sizes, delays := sizeChart(p, batches), delayChart(p, batches)
	if len(sizes.Bars) != maxBars || sizes.Top != "60" || delays.Bars[100/6].Class != "bad" {
		t.Errorf("the charts are %+v and %+v", sizes, delays)
	}
}
