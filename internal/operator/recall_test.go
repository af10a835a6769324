package operator

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

// openAmended returns a recovering operator whose policy file is the founding one,
// and whose log has the admission of operator 8.
func openAmended(t *testing.T) (*Operator, *config.Config) {
	ca := policytest.NewCA(policy.Policy{})
	c := configure(t, ca.Policy)
	o := open(t, c)
	ca.Amend([]policytest.Change{policytest.Evict(7), policytest.Admit(8)})
	logtest.Must(t, o.store.Stage(ca.Window, nil))
	logtest.Must(t, o.store.Publish(ca.View()[0]))
	return o, c
}

func TestARecoveringOperatorServesItsAmendmentsAndDeniesNone(t *testing.T) {
	o, _ := openAmended(t)
	for path, want := range map[string]int{
		api.AmendmentPath(1): http.StatusOK, api.AmendmentPath(2): http.StatusServiceUnavailable, api.PathView: http.StatusServiceUnavailable,
	} {
		answer := httptest.NewRecorder()
		if o.public.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil)); answer.Code != want {
			t.Errorf("%s: status %d, want %d", path, answer.Code, want)
		}
		if want != http.StatusOK && answer.Header().Get("Cache-Control") != "no-store" {
			t.Errorf("%s: a cache may keep the error", path)
		}
	}
}

func TestAPeerTableMayNameANewcomerThatOnlyTheLogHas(t *testing.T) {
	o, c := openAmended(t)
	logtest.Must(t, o.dir.Close())
	c.Peers = []config.Peer{{Number: 9, Address: "127.0.0.1:1"}}
	if _, err := Open(c, o.log, Parts{}); err == nil {
		t.Fatal("it starts with the address of a stranger")
	}
	c.Peers[0].Number = 8
	open(t, c)
}

// Operator 1 has decided the window that records its rotation, and operator 2 has not.
func TestANewPeerKeyIsShownOnlyOnceItsAmendmentIsPublished(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	founding, c := ca.Policy, configure(t, ca.Policy)
	c.NextKeys = c.Keys + ".next"
	logtest.Must(t, policytest.Keys(1, 1).Save(c.NextKeys))
	o := open(t, c)
	ca.Amend([]policytest.Change{policytest.Rotate(1)})
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: ca.Policy}})

	ln, err := net.Listen("tcp", "127.0.0.1:0")
	logtest.Must(t, err)
	addresses := map[int]string{}
	for number := range founding.Members().All() {
		addresses[number] = ln.Addr().String()
	}
	o.network, err = peer.New(founding, 1, policytest.Keys(1, 0).Peer, addresses, o.log)
	logtest.Must(t, errors.Join(err, o.applyPolicy()))
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- o.network.Run(ctx, ln, deaf{}, http.NotFoundHandler()) }()
	defer func() { stop(); <-done }()
	probe := func(p *policy.Policy) error {
		other, err := peer.New(p, 2, policytest.Keys(2, 0).Peer, addresses, o.log)
		logtest.Must(t, errors.Join(err, other.Follow(p, p.First(), p.Members(), policytest.Keys(2, 0).Peer)))
		_, err = other.Probe(ctx, 1)
		return err
	}
	if err := probe(founding); err != nil {
		t.Errorf("a peer that has not decided: %v", err)
	}
	o.member.recalled.Store(ca.View().Chain(founding))
	if err := errors.Join(o.applyPolicy(), probe(ca.Policy)); err != nil {
		t.Errorf("a peer that has published it, and restarted: %v", err)
	}
}

type deaf struct{}

func (deaf) Receive(int, []byte) {}
func (deaf) Disconnected(int)    {}

// No peer speaks to it, and the others serve nothing but the record.
func TestAnOperatorWithNoQuorumAsksForAmendments(t *testing.T) {
	var others http.Handler
	template := policy.Policy{Period: time.Second}
	for range 7 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { others.ServeHTTP(w, r) }))
		defer server.Close()
		template.Operators = append(template.Operators, policy.Operator{URL: server.URL})
	}
	ca := policytest.NewCA(template)
	missed, informed := open(t, configure(t, ca.Policy)), open(t, configure(t, ca.Policy))
	ca.Amend([]policytest.Change{policytest.Rotate(1)})
	logtest.Must(t, informed.store.Stage(ca.Window, nil))
	logtest.Must(t, informed.store.Publish(ca.View()[0]))
	others = informed.public

	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	logtest.Must(t, missed.openACME())
	go func() { done <- missed.runSlicer(ctx, nil) }()
	go func() { done <- missed.followSlicer(ctx) }()
	go func() { done <- missed.recallAmendments(ctx) }()
	go func() { done <- missed.followPolicy(ctx) }()
	defer func() { stop(); <-done; <-done; <-done; <-done }()
	logtest.Eventually(t, "the slicer knows the amendment", func() bool { return missed.Summary().Policy.Revision() == 1 })
}

func TestAnOperatorThatCannotStartNamesAnother(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o, answer := open(t, configure(t, p)), httptest.NewRecorder()
	o.public.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, acme.PathConsortium, nil))
	var directory struct{ NewOrder string }
	logtest.Must(t, json.Unmarshal(answer.Body.Bytes(), &directory))
	if base, _, _ := strings.Cut(directory.NewOrder, acme.Prefix); !slices.ContainsFunc(p.Operators[1:], func(o policy.Operator) bool { return o.URL == base }) {
		t.Errorf("it answers %d: %s", answer.Code, answer.Body)
	}
}
