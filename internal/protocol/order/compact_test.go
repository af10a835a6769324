package order_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A finalizing is one order's call to finalize.
type finalizing struct {
	policy           *policy.Policy
	account, subject *ordertest.Key
	terms            order.Terms
	call             []byte
}

func newFinalizing() finalizing {
	p, _ := policytest.New(policy.Policy{}, 4)
	f := finalizing{policy: p, account: ordertest.NewKey("account"), subject: ordertest.NewKey("subject")}
	f.terms = order.Terms{Account: f.account.SPKI, Names: []string{"a.test"}}
	f.call = f.account.Finalize(f.terms.Hash(f.policy), f.subject, f.terms.Names)
	return f
}

func (f finalizing) request(call, key []byte) *request.Request {
	return f.terms.Request(key, order.Proof{Finalize: call, Passes: order.Passes{7}}.Marshal(f.policy))
}

func TestACompactFinalizeProvesWhatItsCallDid(t *testing.T) {
	f := newFinalizing()
	compact := order.CompactFinalize(f.call, f.subject.SPKI)
	r := f.request(compact, f.subject.SPKI)
	if err := order.VerifyProof(f.policy, r); err != nil || len(compact) > len(f.call)*6/10 {
		t.Fatalf("%d bytes became %d: %v", len(f.call), len(compact), err)
	}
	if got := order.ParseProof(f.policy, r.Proof); !bytes.Equal(got.Finalize, compact) || got.Passes[0] != 7 {
		t.Errorf("it was read as %+v", got)
	}
	if order.VerifyProof(f.policy, f.request(compact, ordertest.NewKey("thief").SPKI)) == nil {
		t.Error("it proves another key")
	}
	for i := range compact {
		changed := slices.Clone(compact)
		if changed[i] ^= 1; order.VerifyProof(f.policy, f.request(changed, f.subject.SPKI)) == nil {
			t.Errorf("it holds with byte %d changed", i)
		}
		if order.VerifyProof(f.policy, f.terms.Request(f.subject.SPKI, compact[:i])) == nil {
			t.Errorf("its first %d bytes hold", i)
		}
	}
}

func TestAFinalizeInAnyEncodingHoldsAfterCompacting(t *testing.T) {
	f := newFinalizing()
	var outer, inner map[string]string
	_ = json.Unmarshal(f.call, &outer)
	payload, _ := base64.RawURLEncoding.DecodeString(outer["payload"])
	_ = json.Unmarshal(payload, &inner)
	csr := inner["csr"]
	if der, _ := base64.RawURLEncoding.DecodeString(csr); len(der)%3 == 0 {
		t.Fatal("the CSR has no spare bits")
	}
	for payload, shrinks := range map[string]bool{
		"{\n  \"csr\": \"" + csr + "\"\n}":                               true,
		`{"csr":"` + csr + `","resource":"new-cert"}`:                    false,
		`{"csr":"` + csr[:9] + `\n` + csr[9:] + `"}`:                     false,
		`{"csr":"` + csr[:len(csr)-1] + string(csr[len(csr)-1]+1) + `"}`: false, // spare bits are set
	} {
		call := f.account.Sign(order.PathFinalize+f.terms.Hash(f.policy).String(), payload)
		compact := order.CompactFinalize(call, f.subject.SPKI)
		if err := order.VerifyProof(f.policy, f.request(compact, f.subject.SPKI)); err != nil || (len(compact) < len(call)) != shrinks {
			t.Errorf("%s: %d bytes became %d: %v", strings.ReplaceAll(payload, csr[9:len(csr)-1], "…"), len(call), len(compact), err)
		}
	}
}

// A lying door may send any proof, with any key.
func FuzzACompactFinalizeProvesOnlyItsOwnKeyAndOrder(f *testing.F) {
	made := newFinalizing()
	key := made.subject.SPKI
	for _, part := range [][]byte{key, key[:1], key[1:], key[:len(key)-1], {}} { // The rest of the key then lies in the other parts.
		f.Add(made.request(order.CompactFinalize(made.call, part), key).Proof, part)
	}
	other := made.terms
	other.Batch++
	f.Fuzz(func(t *testing.T, proof, claimed []byte) {
		if order.VerifyProof(made.policy, made.terms.Request(claimed, proof)) == nil && !bytes.Equal(claimed, key) {
			t.Error("it proves another key")
		}
		if order.VerifyProof(made.policy, other.Request(claimed, proof)) == nil {
			t.Error("it proves another order")
		}
	})
}

// Only the compact form has the request's key among its signed bytes.
func TestAPlainFinalizeProvesNoOtherKey(t *testing.T) {
	f := newFinalizing()
	err := order.VerifyProof(f.policy, f.request(f.call, ordertest.NewKey("thief").SPKI))
	if err == nil || !strings.Contains(err.Error(), "not the one in the CSR") {
		t.Errorf("with a thief's key: %v", err)
	}
}
