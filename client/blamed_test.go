package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

func TestARejectionListsTheNamesThatEnoughOperatorsBlame(t *testing.T) {
	names := []string{"a.test", "b.test", "c.test", "d.test"}
	no := func(operator, name int, others ...uint8) api.Verdict {
		v := request.Refusal(request.DNS, name, "no address")
		for _, other := range others {
			v.Others = v.Others.With(other)
		}
		return api.NewVerdict(operator, v, names)
	}
	// Operators 6 and 7 lie, and one speaks twice.
	verdicts := []api.Verdict{no(1, 1, 3), no(2, 3, 1), no(3, 1, 3), no(6, 2, 0, 99), no(7, 2, 0), no(7, 2, 0)}
	rejection := &RejectedError{Status: &api.Status{Names: names, Verdicts: verdicts}, Failed: blamed(names, verdicts, 2)}
	if !slices.Equal(rejection.Failed, []string{"b.test", "d.test"}) || !strings.Contains(rejection.Error(), "b.test: no address; also failed: d.test") {
		t.Errorf("got %v: %v", rejection.Failed, rejection)
	}
}

func TestANoThatIsNotFinalBlamesNoName(t *testing.T) {
	names := []string{"a.test", "b.test"}
	for final, want := range map[int][]string{2: nil, 3: {"b.test"}} {
		var verdicts []api.Verdict
		for operator := 1; operator <= 7; operator++ {
			v := request.Refusal(request.DNS, 1, "no answer in time")
			v.Final = operator <= final
			verdicts = append(verdicts, api.NewVerdict(operator, v, names))
		}
		if got := blamed(names, verdicts, 2); !slices.Equal(got, want) {
			t.Errorf("%d final noes of seven blame %v", final, got)
		}
	}
}
