package operator

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"log/slog"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestOnlyWellSignedMessagesReachTheNode(t *testing.T) {
	p, keys := policytest.New(policy.Policy{}, 4)
	var logged bytes.Buffer
	o := &Operator{policy: p, log: slog.New(slog.NewTextHandler(&logged, nil))}
	o.keys = message.NewKeyring(1, keys[0])
	s := &session{Operator: o, ctx: t.Context(), urgent: make(chan func(), 2)}
	s.view.Store(&node.Summary{Policy: p})
	o.session.Store(s)
	for signer, want := range []int{0, 1} { // Operator 2's report, signed by 1 and then by 2.
		report := &lane.Report{Operator: 2}
		report.Signature = ed25519.Sign(keys[signer].Peer.(ed25519.PrivateKey), report.Message(p))
		inbox{o}.Receive(2, message.Join(message.Report, report.Marshal()))
		if len(s.urgent) != want {
			t.Errorf("signed by operator %d, %d messages are queued", signer+1, len(s.urgent))
		}
	}
	if !strings.Contains(logged.String(), "level=WARN") {
		t.Errorf("the bad signature is not a warning: %q", &logged)
	}
}

func TestOnlyTheOwnersOwnRequestsAreProven(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	account := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, spoil := range map[string]func(*request.Request){
		"":              func(*request.Request) {},
		"another name":  func(r *request.Request) { r.Names = []string{"other.test"} },
		"a bit flipped": func(r *request.Request) { r.Proof[len(r.Proof)-1] ^= 1 },
		"as ACME":       func(r *request.Request) { r.Method = request.ACME },
	} {
		r := lanetest.Request(0, 0)
		r.Account, _ = x509.MarshalPKIXPublicKey(account.Public())
		if err := request.Sign(p, account, r); err != nil {
			t.Fatal(err)
		}
		spoil(r)
		requests := []*request.Request{r}
		w := world{&session{Operator: new(Operator)}}
		w.view.Store(&node.Summary{Policy: p})
		w.Prove(requests, []request.ID{r.ID(p)})
		if proven := requests[0] != nil; proven != (name == "") {
			t.Errorf("%q: proven is %t", name, proven)
		}
	}
}
