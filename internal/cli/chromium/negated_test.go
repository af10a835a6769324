package chromium

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// withTwins appends a batch with an entry for site 0's key, and one for its negated point.
func withTwins(l *logtest.Log) *logtest.Log {
	keys := [][]byte{sealtest.Key(0), revocation.Negated(sealtest.Key(0))}
	l.Author.Sites = func(_ uint64, i int) (history.Site, bool) {
		return history.Site{Key: keys[i], Names: []string{"a.test"}, Validators: l.Policy().Members()}, true
	}
	l.Append(len(keys), logtest.Everyone)
	return l
}

func markedKeys(t *testing.T, l *logtest.Log) int {
	marked, err := newProfile(t, l).compromised(t.Context(), l.View())
	logtest.Must(t, err)
	return len(marked)
}

// listOf returns the list that slices make of some items, one in each.
func listOf(t *testing.T, p *policy.Policy, items ...seal.Item) *revocation.List {
	s := apply.Found(p)
	for i, item := range items {
		parcel := seal.Pack(p, 1, 0, uint64(i+1), []seal.Item{item}, sealtest.Unsigned)
		var endorsements []*seal.Endorsement
		for operator := range p.Members().All() {
			endorsements = append(endorsements, seal.Endorse(p, parcel.Ref, operator, seal.Bitmap{}.With(0), s.Number(), s.Time(), sealtest.Unsigned))
		}
		proposal := &apply.Proposal{Rules: seal.CurrentRules, Number: s.Number() + 1, Time: s.Earliest(), Seals: []*seal.Seal{seal.New(p, endorsements, sealtest.Unsigned)}}
		result, err := apply.Slice(s, proposal, []*seal.Parcel{parcel}, nil)
		logtest.Must(t, err)
		s = result.State
	}
	return s.Revocations()
}

// Neither reader has the key, only the hashes in the list and in the entries.
func TestTheProfileAndAWatchMarkANegatedKey(t *testing.T) {
	l := withTwins(logtest.NewDense(t, mtc.Draft5))
	p := l.Policy()
	l.Revoke(0, listOf(t, p, sealtest.Item(p, 0, 0), sealtest.Revocation(p, 0, 0, l.Latest().Head().Start, true)))
	if marked := markedKeys(t, l); marked != 2 {
		t.Errorf("the profile marks %d of a listed key's two points", marked)
	}
	revoked := 0
	logtest.Must(t, newProfile(t, l).Log.Watch(t.Context(), logsearch.Watch{
		Domains: []string{"a.test"}, Warn: func(err error) { t.Error(err) },
		Report: func(_, _ uint64, found []logsearch.Sighting) error {
			for _, s := range found {
				if s.Revoked != nil {
					revoked++
				}
			}
			return nil
		},
	}))
	if revoked != 2 {
		t.Errorf("a watch marks %d of a listed key's two points", revoked)
	}
}
