package format

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
)

// In the product's record, window 1 has operator 8 replace 1, and gives 2 new keys.
func readRecord(t *testing.T) (*Policy, []byte) {
	text, badPolicy := os.ReadFile("testdata/policy.toml")
	record, badRecord := os.ReadFile("testdata/amendment.bin")
	p, err := ParsePolicy(string(text))
	if err := errors.Join(badPolicy, badRecord, err); err != nil {
		t.Fatal(err)
	}
	return p, record
}

func TestEveryPartOfARecordCounts(t *testing.T) {
	p, record := readRecord(t)
	for i := 0; i < len(record); i += 1 + min(i/100, 60) {
		bad := bytes.Clone(record)
		if bad[i] ^= 1; p.Amend(bad) == nil {
			t.Fatalf("byte %d of %d can be changed", i, len(record))
		}
	}
	if err := errors.Join(p.Amend(record), p.Amend(record)); err != nil {
		t.Fatal(err)
	}
	if p.Amendments() != 1 || p.MembersAt(2) != SetOf(1, 2, 3, 4, 5, 6, 7) || p.MembersAt(3) != SetOf(2, 3, 4, 5, 6, 7, 8) {
		t.Errorf("batch 2 has operators %v, and batch 3 %v", p.MembersAt(2), p.MembersAt(3))
	}
}

func TestNothingIsUsedAgain(t *testing.T) {
	p, record := readRecord(t)
	if err := p.Amend(record); err != nil {
		t.Fatal(err)
	}
	old, now := p.at(0).operators, p.at(3)
	for name, c := range map[string]struct {
		change func(*Operator)
		lawful bool
	}{
		"another URL":                   {func(o *Operator) { o.URL = "https://moved.test" }, true},
		"its own retired peer key":      {func(o *Operator) { o.peerKey = old[2].peerKey }, false},
		"a departed operator's key":     {func(o *Operator) { o.cosignKey = old[1].cosignKey }, false},
		"a present operator's key":      {func(o *Operator) { o.peerKey = old[3].peerKey }, false},
		"a cosigner ID that is not its": {func(o *Operator) { o.cosigner += ".1" }, false},
	} {
		o := now.operators[2]
		c.change(&o)
		if p.reuses(now, 2, o) == c.lawful {
			t.Errorf("%s: lawful is not %v", name, c.lawful)
		}
	}
	renamed := now.operators[2]
	renamed.cosigner = old[1].cosigner
	for want, a := range map[string]*amendment{"cosigner ID": {described: map[int]Operator{2: renamed}}, "no new key": {proofs: map[int][]byte{2: nil}}} {
		if err := p.checkSeats(now, now, a); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
