package load

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

// newOneNameLoad returns a load that begins now, with one event.
func newOneNameLoad(t *testing.T, event string, servers ...nameservice.Server) *Load {
	s, err := scenario.Parse([]byte(`consortium.period = "1h"
		load = { sizes = [1], one_name = true, acme = 1, clients = { lego = 1 } }
		event = [{ ` + event + ` }]`))
	if err != nil {
		t.Fatal(err)
	}
	p, _ := policytest.New(policy.Policy{Instant: true, Period: time.Hour, Start: time.Now().Truncate(time.Second)}, 7)
	p.SharedURL = "http://" + nameservice.Name
	sites, err := population.New(s, p)
	if err != nil {
		t.Fatal(err)
	}
	l, err := New(Options{Scenario: s, Population: sites, Servers: servers})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// ownerAt returns a good owner whose run begins now, and has got to a door.
func (l *Load) ownerAt(door int, client scenario.Client) *orderer {
	o := &orderer{Load: l, errand: l.begin(l.Population.Site(0)), habits: defaultHabits(client).withOneName(client)}
	o.Client = client
	o.reached.Store(int32(door))
	return o
}

func TestOnlyASuddenFaultOfItsOwnDoorExcusesAnOwner(t *testing.T) {
	const kill = `action = "kill", operators = [1]`
	blamed := errors.Join(acmeclient.ErrInvalid, &acmeclient.Problem{Status: http.StatusBadRequest})
	for _, c := range []struct {
		event        string // a minute into the run
		began, ended time.Duration
		err          error
		excused      bool
	}{
		{kill, 58, 60, io.EOF, true},
		{kill, 75, 76, io.EOF, true},
		{kill, 76, 77, io.EOF, false},
		{kill, 50, 59, io.EOF, false},
		{kill, 58, 61, blamed, false},
		{kill, 58, 61, syscall.EMFILE, false},
		{kill, 58, 61, errFalseCertificate, false},
		{kill + `, for = "2s"}, {at = "2m", action = "full-disk", operators = [1]`, 58, 61, io.EOF, true},
		{kill + `, for = "2s"}, {at = "2m", action = "full-disk", operators = [1]`, 58, 125, io.EOF, false},
		{kill + `}, {at = "50s", action = "slow-cpu", operators = [1]`, 58, 61, io.EOF, true},
		{kill + `, for = "2s"`, 61, 65, io.EOF, true},
		{kill + `, for = "2s"`, 63, 65, io.EOF, false},
		{`action = "kill", operators = [2]`, 58, 61, io.EOF, false},
		{`action = "pause", operators = [1], for = "1m"`, 62, 107, io.EOF, true},
		{`action = "power-cut", operators = [1, 2]`, 58, 61, io.EOF, true},
		{`action = "partition", operators = [1]`, 58, 61, io.EOF, true},
		{`action = "partition", operators = [1], peers = [2]`, 58, 61, io.EOF, false},
		{`action = "partition", operators = [1, 2, 3], for = "15s"`, 58, 61, io.EOF, false},
		{`action = "restart", operators = [1]`, 58, 61, io.EOF, false},
		{`action = "stop", operators = [1]`, 58, 61, io.EOF, false},
		{`action = "full-disk", operators = [1]`, 58, 61, io.EOF, false},
		{`action = "slow-cpu", operators = [1]`, 58, 61, io.EOF, false},
		{`action = "broken-resolver", operators = [1]`, 58, 61, io.EOF, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newOneNameLoad(t, `at = "1m", `+c.event)
			time.Sleep(c.began * time.Second)
			o := l.ownerAt(1, scenario.Certbot)
			time.Sleep((c.ended - c.began) * time.Second)
			o.endFirstRun(c.err)
			if runs := l.counts.FirstRuns; (len(runs.Doors) == 1) != c.excused || (len(runs.Missed) == 1) == c.excused || runs.Succeeded > 0 {
				t.Errorf("%s, and a run from %d s to %d s: %+v", c.event, c.began, c.ended, runs)
			}
			if void := len(l.violations.List()) > 0; void != errors.Is(c.err, syscall.EMFILE) {
				t.Errorf("after %v, the violations are %v", c.err, l.violations.List())
			}
		})
	}
}

func TestOnlyADoorThatIsOutExplainsTheExitOfAFinalizedOrder(t *testing.T) {
	for _, c := range []struct {
		event    string // a minute into the run, which is just after the finalize
		err      error
		stranded bool
	}{
		{`action = "kill", operators = [1]`, io.EOF, true},
		{`action = "pause", operators = [1], for = "40s"`, errOutOfPatience, true},
		{`action = "full-disk", operators = [1]`, errOutOfPatience, true},
		{`action = "kill", operators = [2]`, io.EOF, false},
		{`action = "kill", operators = [1], for = "2s"`, errOutOfPatience, false},
		{`action = "restart", operators = [1]`, io.EOF, false},
		{`action = "slow-cpu", operators = [1]`, errOutOfPatience, false},
		{`action = "broken-resolver", operators = [1]`, errOutOfPatience, false},
		{`action = "partition", operators = [1, 2, 3], for = "15s"`, errOutOfPatience, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newOneNameLoad(t, `at = "1m", `+c.event)
			time.Sleep(59 * time.Second)
			o := l.ownerAt(1, scenario.Lego)
			o.door, o.finalized = 1, time.Now()
			time.Sleep(31 * time.Second)
			if o.changesDoor(1, c.err) || o.isStranded() != c.stranded {
				t.Errorf("%s, and then %v: stranded must be %v", c.event, c.err, c.stranded)
			}
		})
	}
}

func TestAFaultIsAllowedTheOrdersThatItsDoorTookIn15Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newOneNameLoad(t, `at = "1m", action = "kill", operators = [1], for = "5s"`)
		for range 120 {
			for door := 1; door <= 2; door++ {
				first, second := l.ownerAt(door, scenario.Caddy), l.ownerAt(door, scenario.Caddy)
				first.home, second.home, second.firstRunOver = door, door, true
				first.noteTaken()
				second.noteTaken()
			}
			time.Sleep(time.Second)
		}
		if doors := l.counts.FirstRuns.Doors; len(doors) != 1 || doors[0].Allowed != 15 {
			t.Errorf("got %+v", doors)
		}
	})
}

func TestWithOneNameNobodyIsMovedAndNoSecondRunCounts(t *testing.T) {
	busy := &acmeclient.Problem{Status: http.StatusServiceUnavailable, RetryAfter: time.Second}
	for _, c := range []struct {
		client           scenario.Client
		err              error
		home             int
		tries, succeeded int
	}{
		{scenario.Certbot, io.EOF, 1, 1, 0}, {scenario.Lego, busy, 0, 1, 0}, {scenario.Dehydrated, io.EOF, 0, 1, 0},
		{scenario.Caddy, io.EOF, 1, 2, 0}, {scenario.Caddy, busy, 0, 2, 0},
		{scenario.Provider, busy, 0, 2, 1}, {scenario.Provider, busy, 1, 2, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := newOneNameLoad(t, `action = "kill", operators = [1]`).ownerAt(1, c.client)
			o.home = c.home
			var tried []int
			o.endFirstRun(o.persist(t.Context(), 1, time.Now().Add(time.Hour), func(door int) error {
				if tried = append(tried, door); len(tried) == 1 {
					return c.err
				}
				return nil
			}))
			if !slices.Equal(tried, slices.Repeat([]int{1}, c.tries)) || o.counts.Moved > 0 || o.counts.FirstRuns.Succeeded != c.succeeded {
				t.Errorf("%s, after %v, tried the doors %v, and its first run was %+v", c.client, c.err, tried, o.counts.FirstRuns)
			}
		})
	}
}

func TestWithOneNameTheWaitCountsEveryDoorAndEveryLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOneNameLoad(t, `action = "kill", operators = [1]`).ownerAt(1, scenario.Certbot)
		o.Door = 1
		o.endFirstRun(io.EOF)
		o.unplaced(t.Context(), io.EOF)
		if wait := o.counts.SoundWait.Spread(); wait.Count != 1 || wait.P50 < time.Hour.Seconds() {
			t.Errorf("the wait that bounds go by is %+v", wait)
		}
	})
}
