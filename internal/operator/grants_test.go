package operator

import (
	"errors"
	"maps"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// grantsOf asks a peer for each answer. Those that are nil hang.
func grantsOf(t *testing.T, answers ...grants) grants {
	var peers policy.Set
	for i := range answers {
		peers = peers.With(i + 1)
	}
	return agreedGrants(peers, 2, func(peer int) grants {
		if answers[peer-1] == nil {
			<-t.Context().Done()
		}
		return answers[peer-1]
	})
}

func TestAGrantIsBelievedOfThreePeersAndWaitsForNoSilentOne(t *testing.T) {
	id, none := request.ID{1}, grants{}
	truth, lie := grants{id: {Batch: 1}}, grants{id: {Batch: 2}, {2}: {}}
	for name, c := range map[string]struct{ got, want grants }{
		"beside liars":   {grantsOf(t, lie, lie, truth, truth, truth, none), truth},
		"of liars":       {grantsOf(t, lie, lie, none, none, none, none), none},
		"with two hung":  {grantsOf(t, nil, nil, truth, truth, truth, none), truth},
		"none, two hung": {grantsOf(t, nil, nil, none, none, none, none), none},
	} {
		if !maps.Equal(c.got, c.want) {
			t.Errorf("%s: %v", name, c.got)
		}
	}
}

func TestKnownBugAnOldRevocationThatOnlyTwoPeersKeptIsExpired(t *testing.T) {
	kept, none := grants{{1}: {Batch: 1}}, grants{}
	var failure error
	if len(grantsOf(t, kept, kept, none, none, none, none)) == 0 {
		failure = errors.New("it cannot be told from two liars' word")
	}
	knownbug.Shows(t, failure)
}
