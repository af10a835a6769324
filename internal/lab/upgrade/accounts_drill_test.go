//go:build drill

package upgrade

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// A history is an account, with every key that it has had or asked for.
type history struct {
	consortium
	id   string
	keys []crypto.Signer
}

func (c consortium) newHistory(door *cluster.Node) *history {
	key := c.newKey()
	return &history{c, path.Base(c.register(door, key).URL), []crypto.Signer{key}}
}

func (h *history) at(door *cluster.Node, key int) *acmeclient.Account {
	server, err := acmeclient.Dial(h.Context(), http.DefaultClient, door.ACME)
	check(h.T, err)
	return &acmeclient.Account{Client: server, Key: h.keys[key], URL: door.URL + "/acme/account/" + h.id}
}

// update has the newest key send a payload to the account's URL.
func (h *history) update(door *cluster.Node, payload string) *history {
	a := h.at(door, len(h.keys)-1)
	_, err := a.Post(h.Context(), a.URL, json.RawMessage(payload), nil)
	check(h.T, err)
	return h
}

// change returns the call in which one of the keys asks for a new one.
func (h *history) change(door *cluster.Node, from int) (send func() error) {
	a, to := h.at(door, from), h.newKey()
	h.keys = append(h.keys, to)
	payload, err := json.Marshal(map[string]any{"account": a.URL, "oldKey": jose.JSONWebKey{Key: a.Key.Public()}})
	check(h.T, err)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: to}, (&jose.SignerOptions{EmbedJWK: true}).WithHeader("url", a.Directory.KeyChange))
	check(h.T, err)
	inner, err := signer.Sign(payload)
	check(h.T, err)
	return func() error {
		_, err := a.Post(h.Context(), a.Directory.KeyChange, json.RawMessage(inner.FullSerialize()), nil)
		return err
	}
}

func (h *history) rotate(door *cluster.Node) *history {
	check(h.T, h.change(door, len(h.keys)-1)())
	return h
}

// read returns what a door tells each of the keys: of the account by its URL, and of the account that the key has.
func (h *history) read(door *cluster.Node) (told []string, _ error) {
	for key := range h.keys {
		a := h.at(door, key)
		var shown struct {
			Status  string
			Contact []string
		}
		_, byURL := a.Post(h.Context(), a.URL, nil, &shown)
		a.URL = ""
		found, byKey := a.Post(h.Context(), a.Directory.NewAccount, map[string]bool{"onlyReturnExisting": true}, nil)
		for _, err := range []error{byURL, byKey} {
			if p, refused := errors.AsType[*acmeclient.Problem](err); err != nil && (!refused || p.Status >= http.StatusTooManyRequests) {
				return nil, fmt.Errorf("%s: %w", door.Name, err)
			}
		}
		if byURL == nil {
			told = append(told, fmt.Sprintf("key %d reads %s %v", key, shown.Status, shown.Contact))
		}
		if byKey == nil {
			told = append(told, fmt.Sprintf("key %d finds it: %t", key, path.Base(found.Header.Get("Location")) == h.id))
		}
	}
	return told, nil
}

// wantAccounts wants each door's first answers about the accounts to be the given ones. A door may say that it cannot tell yet.
func (c consortium) wantAccounts(when string, doors []*cluster.Node, accounts map[string]*history, want map[string]string) {
	c.Helper()
	for _, door := range doors {
		for _, name := range slices.Sorted(maps.Keys(accounts)) {
			var told []string
			c.await(func() (err error) { told, err = accounts[name].read(door); return err })
			if got := strings.Join(told, "; "); got != want[name] {
				c.Errorf("%s, %s says of the account %q: %q, want %q", when, door.Name, name, got, want[name])
			}
		}
	}
}

func servedBy(key int, contacts ...string) string {
	return fmt.Sprintf("key %[1]d reads valid %[2]v; key %[1]d finds it: true", key, contacts)
}

// dispute has the account's first key name two successors at once, at doors that are far apart. The second release stores both, and closes the account.
func (h *history) dispute() *history {
	far := scenario.Link{RoundTrip: tomlfile.Duration{Duration: time.Second}}
	mend, err := h.Strike(scenario.Event{Action: scenario.Degrade, Operators: []int{1, 2}, Peers: []int{1, 2, 3, 4}, Link: far})
	check(h.T, err)
	var calls sync.WaitGroup
	for _, door := range h.Operators[:2] {
		send := h.change(door, 0)
		calls.Go(func() { _ = send() }) // Either may be refused.
	}
	calls.Wait()
	check(h.T, mend())
	return h
}

// importAccounts takes accounts through three releases, each of which changes some in its own way, and compares them before and after this build's import.
func (b builds) importAccounts(t *testing.T) {
	const deactivate, contact = `{"status":"deactivated"}`, "mailto:owner@own.test"
	const setContact = `{"contact":["` + contact + `"]}`
	c := b.of(first).found(t, `consortium = { operators = 4, period = "8s", lifetime = 48, mirrors = 0 }`)
	one, two, absent, o := c.Operator(1), c.Operator(2), c.Operator(4), c.newOwner()
	upgrade := func(build string) {
		c.cutBetweenCloses(c.Operators, func() {})
		c.install(build)
		c.start(c.Operators...)
		c.awaitReady(c.Operators...)
	}
	accounts, want := map[string]*history{}, map[string]string{}
	add := func(name string, h *history, told string) { accounts[name], want[name] = h, told }

	add("unsigned", c.newHistory(one).update(one, deactivate), "")
	add("oldest", c.newHistory(one), servedBy(0))

	upgrade(b.of(second).release)
	add("changed long ago", c.newHistory(one).update(one, setContact).rotate(one), servedBy(1, contact))
	add("disputed", c.newHistory(one).dispute(), "")

	upgrade(b.release)
	add("plain", c.newHistory(two).update(two, setContact), servedBy(0, contact))
	add("changed twice", c.newHistory(one).rotate(one).rotate(two).update(one, setContact), servedBy(2, contact))
	add("deactivated", c.newHistory(one).update(two, deactivate), "")
	add("changed and deactivated", c.newHistory(one).rotate(two).update(one, deactivate), "")
	c.wantAccounts("before", c.Operators, accounts, want)
	moved := c.newHistory(one)
	ready := o.validate(c.register(one, o.key))

	c.stop(absent)
	missed := map[string]*history{"changed while one was away": moved.rotate(one), "deactivated while one was away": c.newHistory(one).update(one, deactivate)}
	want["changed while one was away"] = servedBy(1)
	c.wantAccounts("before", []*cluster.Node{two}, missed, want)
	maps.Copy(accounts, missed)

	c.strike(scenario.PowerCut, c.Operators[:3]...)
	c.install(b.current)
	c.start(c.Operators...)
	c.awaitReady(c.Operators...)
	c.wantAccounts("after", c.Operators, accounts, want)
	o.verify(o.collect(o.finalize(ready)))

	accounts["changed twice"].rotate(absent)
	want["changed twice"] = servedBy(3, contact)
	if err := moved.change(absent, 0)(); err == nil {
		t.Error("a key that the release had replaced has changed its account")
	}
	c.strike(scenario.EmptyDisk, two)
	c.start(two)
	c.awaitReady(two)
	c.wantAccounts("after a rebuild", c.Operators, accounts, want)
}
