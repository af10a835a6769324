package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// sevenDoors serve directories that name the door itself, and count them.
type sevenDoors struct {
	*Load
	servers     []*httptest.Server
	directories atomic.Int32
}

func newSevenDoors(t *testing.T) *sevenDoors {
	d := new(sevenDoors)
	var urls []string
	var servers []nameservice.Server
	for i := range 7 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Replay-Nonce", "nonce")
			w.Header().Set("Location", urls[i]+"/account")
			if r.Method == http.MethodGet {
				d.directories.Add(1)
			}
			fmt.Fprintf(w, `{"newNonce": %q, "newAccount": %[1]q, "newOrder": %[1]q}`, urls[i])
		}))
		t.Cleanup(server.Close)
		d.servers, urls = append(d.servers, server), append(urls, server.URL)
		address := server.Listener.Addr().String()
		servers = append(servers, nameservice.Server{Operator: i + 1, Public: address, Shared: address})
	}
	d.Load = newOneNameLoad(t, `action = "restart", operators = [1], at = "50m"`, servers...)
	return d
}

// run has a client make an order, and returns the door that it tried last and the account that it used.
func (d *sevenDoors) run(t *testing.T, client scenario.Client) (door int, account string, err error) {
	o := d.ownerAt(0, client)
	o.reach.connect, o.reach.answer = time.Second, time.Second
	ctx, end := o.openSession(acmeclient.With(t.Context(), o.Manner))
	defer end()
	if o.account, err = o.accountByName(ctx, o.Population.Account(&o.Site).Key); err == nil {
		account = o.account.URL
		_, err = o.account.NewOrder(ctx, "a.test")
	}
	return int(o.reached.Load()), account, err
}

func (d *sevenDoors) cutPower(door int) {
	d.internet.dark[d.servers[door-1].Listener.Addr().String()] = []span{{from: time.Now()}}
	d.servers[door-1].Close()
}

func TestEachRunOfACommandResolvesTheNameAndKeepsItsAccount(t *testing.T) {
	for _, client := range []scenario.Client{scenario.Certbot, scenario.Lego, scenario.Dehydrated} {
		d, doors, accounts := newSevenDoors(t), map[int]bool{}, map[string]bool{}
		d.servers[2].Close() // One that refuses costs nothing, even while the name lists it.
		for range 7 {
			door, account, err := d.run(t, client)
			if doors[door], accounts[account] = true, true; err != nil {
				t.Errorf("%s: %v", client, err)
			}
		}
		if len(doors) != 6 || len(accounts) != 1 || d.directories.Load() != 7 {
			t.Errorf("%s met the doors %v, as %v, and fetched %d directories", client, doors, accounts, d.directories.Load())
		}
	}
}

func TestARunningCaddyStaysWithADirectoryWhoseDoorIsDead(t *testing.T) {
	d := newSevenDoors(t)
	first, _, err := d.run(t, scenario.Caddy)
	if err != nil {
		t.Fatal(err)
	}
	d.servers[first-1].Close()
	if door, _, err := d.run(t, scenario.Caddy); err == nil || door != first || d.directories.Load() != 1 {
		t.Errorf("it went from door %d to %d, with %d directories, and got %v", first, door, d.directories.Load(), err)
	}
}

func TestAMachineWithNoPowerIsSilent(t *testing.T) {
	const patience = 200 * time.Millisecond
	d := newSevenDoors(t)
	var door int
	ctx := telling(t.Context(), func(reached int) { door = reached })
	client := &connections{internet: d.internet, reach: reach{connect: patience, answer: patience}}
	defer client.hangUp()
	for range 2 {
		if _, err := post(ctx, client, d.internet.directory); err != nil || door != 2 {
			t.Fatalf("it did not keep its connection to door 2: %d, %v", door, err)
		}
	}
	d.cutPower(2)
	d.cutPower(3)
	client.dropClosed(time.Time{})
	if _, err := post(ctx, client, d.internet.directory); !errors.Is(err, context.DeadlineExceeded) || door != 2 {
		t.Errorf("a call on an open connection ended at door %d with %v", door, err)
	}
	began := time.Now()
	if _, err := post(ctx, client, d.internet.directory); err != nil || door != 4 || time.Since(began) < patience {
		t.Errorf("a new connection, with door 3 first, reached door %d after %v: %v", door, time.Since(began), err)
	}
}

func TestARunningClientLetsGoOfAConnectionThatHasLainIdle(t *testing.T) {
	d := newSevenDoors(t)
	client, before := &connections{internet: d.internet, reach: reach{connect: time.Minute, answer: time.Minute}}, time.Now()
	defer client.hangUp()
	if _, err := post(t.Context(), client, d.internet.directory); err != nil {
		t.Fatal(err)
	}
	if client.dropClosed(before); len(client.spare) != 1 {
		t.Error("it drops one that it has used since")
	}
	if client.dropClosed(time.Now()); len(client.spare) != 0 {
		t.Error("it keeps one that is stale")
	}
}

func TestWorkersLosePowerOnlyWithTheirCoreIfTheEventSaysSo(t *testing.T) {
	for _, together := range []bool{false, true} {
		l := newOneNameLoad(t, fmt.Sprint(`action = "power-cut", operators = [1], with_workers = `, together),
			nameservice.Server{Operator: 1, Public: "core"},
			nameservice.Server{Operator: 1, Worker: true, Public: "worker", Shared: "its name"},
			nameservice.Server{Operator: 2, Public: "another", Shared: "another's name"})
		for address, want := range map[string]bool{"core": true, "worker": together, "its name": together, "another": false, "another's name": false} {
			if l.internet.isDark(address) != want {
				t.Errorf("with_workers = %v: %s is dark: %v", together, address, !want)
			}
		}
	}
}

func TestOnlyOwnersWhoKnowEveryDoorAreLeftOutOfFirstTry(t *testing.T) {
	l := newOneNameLoad(t, `action = "restart", operators = [1]`)
	for _, c := range []struct {
		acme   bool
		client scenario.Client
		others int
	}{{true, scenario.Certbot, 0}, {true, scenario.Provider, 0}, {true, scenario.Prompt, 1}, {false, scenario.Certbot, 2}} {
		site := l.Population.Site(population.NewSerial(0, 0))
		site.ACME, site.Client = c.acme, c.client
		if l.offered(l.begin(site)); l.counts.FirstRuns.Others != c.others {
			t.Errorf("%+v: %d are left out so far", c, l.counts.FirstRuns.Others)
		}
	}
}

func TestOfTheStockClientsOnlyDehydratedFailsAtARedirect(t *testing.T) {
	for _, c := range []scenario.Client{scenario.Certbot, scenario.Lego, scenario.Caddy, scenario.Dehydrated} {
		var asked atomic.Bool
		door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !asked.Swap(true) {
				http.Redirect(w, r, r.URL.Path, http.StatusTemporaryRedirect)
				return
			}
			_, _ = w.Write([]byte("{}")) // The client notices a failure.
		}))
		_, err := acmeclient.Dial(acmeclient.With(t.Context(), defaultHabits(c).withOneName(c).Manner), door.Client(), door.URL)
		if door.Close(); (err != nil) != (c == scenario.Dehydrated) {
			t.Errorf("%s got %v", c, err)
		}
	}
}
