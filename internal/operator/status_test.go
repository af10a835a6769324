package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestARequestIsUnknownOnlyAfterTheBarrier(t *testing.T) {
	known, late, absent := request.ID{1}, request.ID{2}, request.ID{3}
	for _, refusal := range []error{nil, &api.RetryError{}} {
		barriers := 0
		l := lookup{
			queue:   func(_ context.Context, f func()) error { f(); return nil },
			barrier: func(context.Context) error { barriers++; return refusal },
			status: func(_ context.Context, id request.ID) (*api.Status, error) {
				if id == known || id == late && barriers > 0 {
					return &api.Status{ID: id}, nil
				}
				return nil, api.ErrUnknown
			},
		}
		ids, answers := slices.Repeat([]request.ID{known, late, absent}, lookupTurn), 0
		for status, err := range l.all(t.Context(), ids) {
			if id := ids[answers]; id == absent && !errors.Is(err, cmp.Or(refusal, api.ErrUnknown)) || id != absent && (err != nil || status.ID != id) {
				t.Fatalf("when the barrier gives %v, answer %d is %+v, %v", refusal, answers, status, err)
			}
			if answers++; barriers != min(answers-1, 1) {
				t.Fatalf("it has waited %d times for %d answers", barriers, answers)
			}
		}
		if answers != len(ids) {
			t.Errorf("%d of %d are answered", answers, len(ids))
		}
	}
}

func TestARequestIsRejectedOnlyAfterTheBarrier(t *testing.T) {
	late, bad := request.ID{1}, request.ID{2}
	for refusal, want := range map[error]string{nil: "[included rejected]", errors.New("later"): "[included later]"} {
		caughtUp := false
		l := lookup{
			queue:   func(_ context.Context, f func()) error { f(); return nil },
			barrier: func(context.Context) error { caughtUp = true; return refusal },
			status: func(_ context.Context, id request.ID) (*api.Status, error) {
				if id == late && caughtUp {
					return &api.Status{State: api.Included}, nil
				}
				return &api.Status{State: api.Rejected}, api.ErrUnknown
			},
		}
		var got []any
		for status, err := range l.all(t.Context(), []request.ID{late, bad}) {
			if status != nil {
				got = append(got, status.State)
			}
			if err != nil {
				got = append(got, err)
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}

func TestARequestIsPendingOnlyAfterTheBarrier(t *testing.T) {
	pending, cutOff := &api.Status{State: api.Pending}, errors.New("cut off")
	for name, known := range map[string]described{"at its door": {pending, api.ErrUnknown}, "unsigned": {nil, slicehost.ErrUnsigned}, "held": {pending, nil}} {
		for _, refusal := range []error{nil, cutOff} {
			l := lookup{
				queue:   func(_ context.Context, f func()) error { f(); return nil },
				barrier: func(context.Context) error { return refusal },
				status: func(_ context.Context, id request.ID) (*api.Status, error) {
					return provisional(id, known.status, known.err)
				},
			}
			for status, err := range l.all(t.Context(), []request.ID{{1}}) {
				if !errors.Is(err, refusal) || err == nil && status.State != api.Pending {
					t.Errorf("%s, when the barrier gives %v: %+v, %v", name, refusal, status, err)
				}
			}
		}
	}
}

// Only a certificate or a revocation proves itself. A complete entry says nothing that can turn false.
func TestAnOperatorThatIsCutOffGivesOnlyStatusesThatProveThemselves(t *testing.T) {
	cutOff := errors.New("cut off")
	for known, given := range map[described]bool{
		{status: &api.Status{State: api.Included, Certificate: []byte{1}}}: true,
		{status: &api.Status{State: api.Revoked}}:                          true,
		{status: &api.Status{State: api.Included}}:                         true,
		{status: &api.Status{State: api.Included, MissingSigners: 2}}:      false,
		{err: slicehost.ErrNeverEntered}:                                   false,
		{err: api.ErrExpired}:                                              false,
	} {
		for _, refusal := range []error{nil, cutOff} {
			l := lookup{
				queue:   func(_ context.Context, f func()) error { f(); return nil },
				barrier: func(context.Context) error { return refusal },
				status: func(_ context.Context, id request.ID) (*api.Status, error) {
					return provisional(id, known.status, known.err)
				},
			}
			want := known
			if refusal != nil && !given {
				want = described{err: refusal}
			}
			for status, err := range l.all(t.Context(), []request.ID{{1}}) {
				if (described{status, err}) != want {
					t.Errorf("when the barrier gives %v: %+v, %v", refusal, status, err)
				}
			}
		}
	}
}

func TestAnOrdersLookUpDoesNotWaitForThePublics(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := open(t, configure(t, p))
	o.lookups = source.NewTurns(1)
	runSlicer(t, o)
	logtest.Must(t, o.inPublicTurn(t.Context(), func() {
		if _, err := o.Logged(t.Context(), request.ID{}); !errors.As(err, new(*api.RetryError)) {
			t.Errorf("with no peers it says %v", err)
		}
	}))
}

// Between the two readings, the request's last batch closes.
func TestARejectionIsFinalOnlyAfterAnotherLookAtTheLog(t *testing.T) {
	for want, later := range map[api.State]described{
		api.Included: {status: &api.Status{State: api.Included}},
		api.Pending:  {err: slicehost.ErrUnsigned},
		api.Rejected: {err: api.ErrUnknown},
	} {
		log := described{err: api.ErrUnknown}
		status, err := loggedOrAtDoor(
			func() (*api.Status, error) { return log.status, log.err },
			func() *api.Status { log = later; return &api.Status{State: api.Rejected} },
		)
		if status, err = provisional(request.ID{}, status, err); status == nil || status.State != want {
			t.Errorf("got %+v, %v; want it %s", status, err, want)
		}
	}
}
