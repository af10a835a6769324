package load

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// newOrderer returns a good owner, in a run whose operator 7 is dead.
func newOrderer(t *testing.T, client scenario.Client) *orderer {
	s, err := scenario.Parse([]byte(`load.sizes = [1]
		event = [{ action = "kill", operators = [7] }]`))
	if err != nil {
		t.Fatal(err)
	}
	p, _ := policytest.New(policy.Policy{Instant: true, Period: s.Consortium.Period.Duration, Start: time.Now().Truncate(time.Second)}, 7)
	sites, err := population.New(s, p)
	if err != nil {
		t.Fatal(err)
	}
	l, err := New(Options{Scenario: s, Population: sites})
	if err != nil {
		t.Fatal(err)
	}
	return &orderer{Load: l, errand: l.begin(sites.Site(0)), habits: habitsOf(client, &s.Consortium)}
}

func TestWhatEachClientDoesAtA503(t *testing.T) {
	for _, c := range []struct {
		client scenario.Client
		tried  []int // the doors, of which the first refuses once
		moved  int
	}{
		{scenario.Certbot, []int{1}, 0}, {scenario.Lego, []int{1}, 0}, {scenario.Dehydrated, []int{1}, 0},
		{scenario.Caddy, []int{1, 1}, 0}, {scenario.Prompt, []int{1, 2}, 0}, {scenario.Certbot, []int{7}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrderer(t, c.client)
			var tried []int
			err := o.persist(t.Context(), c.tried[0], time.Now().Add(time.Hour), func(door int) error {
				if tried = append(tried, door); len(tried) == 1 {
					return &acmeclient.Problem{Status: http.StatusServiceUnavailable, RetryAfter: time.Second}
				}
				return nil
			})
			if !slices.Equal(tried, c.tried) || (err != nil) != (len(c.tried) == 1) || o.counts.Moved != c.moved {
				t.Errorf("%s tried the doors %v, moved %d times, and ended with %v", c.client, tried, o.counts.Moved, err)
			}
		})
	}
}

func TestOnlyAFaultThatNoDoorCanHideMovesAStockClient(t *testing.T) {
	noAnswer, refusal := &url.Error{Err: syscall.ECONNREFUSED}, &acmeclient.Problem{Status: http.StatusServiceUnavailable}
	badNonce := &acmeclient.Problem{Status: http.StatusBadRequest, Type: "urn:ietf:params:acme:error:badNonce"}
	for _, c := range []struct {
		event string
		err   error
		moves bool
	}{
		{`action = "kill"`, noAnswer, true},
		{`action = "power-cut", for = "1s"`, refusal, false},
		{`action = "restart"`, noAnswer, false},
		{`action = "restart"`, refusal, false},
		{`action = "restart"`, badNonce, false},
		{`action = "power-cut", for = "1s"`, badNonce, false},
		{`action = "restart"`, &url.Error{Err: io.EOF}, false},
		{`action = "pause", for = "3s"`, noAnswer, false},
		{`action = "partition", for = "3s"`, refusal, false},
		{`action = "partition", for = "1m"`, refusal, true},
		{`action = "empty-disk"`, refusal, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrderer(t, scenario.Certbot)
			s, err := scenario.Parse([]byte("load.sizes = [1]\nevent = [{ operators = [1], " + c.event + " }]"))
			if err != nil {
				t.Fatal(err)
			}
			o.Scenario.Events = s.Events
			if o.changesDoor(1, c.err) != c.moves || (o.counts.Moved == 1) != c.moves || o.changesDoor(2, c.err) {
				t.Errorf("%s, and %v: it moved %d times", c.event, c.err, o.counts.Moved)
			}
		})
	}
}

func TestHowLongEachClientWaitsForAChallenge(t *testing.T) {
	for _, c := range []struct {
		client      scenario.Client
		retryAfter  time.Duration
		least, most time.Duration
	}{
		{scenario.Certbot, 0, 88 * time.Second, 88 * time.Second},
		{scenario.Certbot, 10 * time.Second, 291 * time.Second, 291 * time.Second},
		{scenario.Lego, time.Second, 100 * time.Second, 110 * time.Second},
		{scenario.Caddy, 0, 5 * time.Minute, 5 * time.Minute},
		{scenario.Dehydrated, time.Minute, time.Hour, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := patience{habits: new(defaultHabits(c.client)), began: time.Now(), told: c.retryAfter}
			for wait, ok := p.next(0); ok && time.Since(p.began) < time.Hour; wait, ok = p.next(c.retryAfter) {
				time.Sleep(wait)
			}
			if waited := time.Since(p.began); waited < c.least || waited > c.most {
				t.Errorf("%s, told %v, waited for %v", c.client, c.retryAfter, waited)
			}
		})
	}
}

func TestTimeRunsFromTheFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, refused := newOrderer(t, scenario.Certbot), newOrderer(t, scenario.Certbot)
		refused.refused(refused.errand, "503 at newOrder", errors.New("try later"))
		if wait := refused.counts.NewAck.Max; wait < time.Hour {
			t.Errorf("an owner that was refused at once counts as served in %v", wait)
		}
		time.Sleep(time.Minute)
		late.acknowledged(late.errand)
		ticket := late.ticket(late.errand, request.ID{}, api.Included)
		if late.issued(1, &late.Site, &ticket, certificate{Entry: api.Entry{Batch: ticket.batch}}); late.counts.OnTime != 0 {
			t.Error("a certificate is on time in the batch of a receipt that took a minute")
		}
		if waited, never := late.counts.Wait.Spread(), refused.counts.Wait.Spread(); waited.P50 != 60 || never.P50 != judge.Never.Seconds() {
			t.Errorf("the one waited %+v, and the other %+v", waited, never)
		}
	})
}
