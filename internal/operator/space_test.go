package operator

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAShortDiskIsNamedAndTakesNoCertificates(t *testing.T) {
	var free uint64
	var failure error
	o := &Operator{space: &space{log: slog.New(slog.DiscardHandler), measure: func() (uint64, uint64, error) { return free, 110e9, failure }}}
	for _, c := range []struct {
		free uint64
		want shortage
	}{{50e9, roomy}, {7e9, short}, {2e9, nearlyFull}, {9e9, roomy}, {0, nearlyFull}} {
		free = c.free
		got := o.space.look()
		if got != c.want || (o.space.Err() == nil) != (got == roomy) || o.space.Full() != (got == nearlyFull) {
			t.Errorf("with %d bytes free the shortage is %d, and health says %v", free, got, o.space.Err())
		}
	}
	if free, failure = 50e9, errors.New("no answer"); o.space.look() != nearlyFull || !o.space.Full() {
		t.Error("a disk that cannot be measured is taken to have room")
	}
}

func TestAccountsHaveAPartOfTheDisk(t *testing.T) {
	s := &space{acme: t.TempDir(), measure: func() (uint64, uint64, error) { return 100e9, 350e9, nil }}
	table := filepath.Join(s.acme, "accounts", "sparse.sst")
	for size, want := range map[int64]bool{20e9: false, 25e9: true} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(table), 0o700), os.WriteFile(table, nil, 0o600), os.Truncate(table, size)); err != nil {
			t.Fatal(err)
		}
		if s.look(); s.manyAccounts.Load() != want || s.Spare() != 100e9-3<<30 {
			t.Errorf("with %d bytes of accounts, they are many: %t; %d are spare", size, !want, s.Spare())
		}
	}
}

type countingValidator struct {
	runner.Validator
	tried int
}

func (v *countingValidator) SubmitChallenge(validate.Challenge) { v.tried++ }

func TestADoorPaysForTheEvidenceOfItsChallenges(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	rations, v := ration.Open(nil), new(countingValidator)
	rations.Turn(p, 0, 0)
	w := watched{v, open(t, configure(t, p)).desk, rations}
	name, refused := strings.Repeat("a", 250), make(chan request.Verdict, 1)
	for before := -1; v.tried > before; {
		if before = v.tried; v.tried*len(name) > 8<<20 {
			t.Fatal("a full disk takes 8 MiB of names")
		}
		w.SubmitChallenge(validate.Challenge{Door: 7, Name: name, Done: func(v request.Verdict) { refused <- v }})
	}
	if verdict := <-refused; verdict.Final || verdict.Problem != request.ServerInternal {
		t.Errorf("the name is blamed: %+v", verdict)
	}
	before := v.tried
	if w.SubmitChallenge(validate.Challenge{Door: 2, Name: name}); v.tried == before {
		t.Error("another door is refused")
	}
}

// Some file systems give no size, and the call itself may fail.
func TestADiskThatWasNeverMeasuredIsNotTakenToBeFull(t *testing.T) {
	for _, failure := range []error{nil, errors.New("no answer")} {
		s := &space{measure: func() (uint64, uint64, error) { return 0, 0, failure }}
		if s.look(); s.Err() != nil || s.Spare() < 350e9 {
			t.Errorf("health says %v, and the doors share %d bytes", s.Err(), s.Spare())
		}
	}
}
