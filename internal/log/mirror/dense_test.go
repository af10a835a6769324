package mirror_test

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

func TestFollowsEdgesAndCosignaturesThroughAnotherMirror(t *testing.T) {
	t.Parallel()
	l := logtest.NewDense(t, mtc.Draft9, 100, 0, 700)
	first, second := emptyCopy(t, l), emptyCopy(t, l)
	follow(t, first, mirror.Options{})
	follow(t, second, mirror.Options{}, first.URL)
	caughtUp := func() bool {
		return second.Progress().Gaps == 0 && slices.Equal(second.Tip().Windows, l.Tip().Windows) && slices.Equal(second.Tip().Cosigned, l.Tip().Cosigned)
	}
	start := l.Append(3000, firstFive).Head().Start
	logtest.Eventually(t, "the copy has the batch", caughtUp)
	l.Slice(7, start+5)
	for range 2 {
		logtest.Eventually(t, "the copy has the cosignature", caughtUp)
		if !second.SignersOf(3, start+4).Has(7) || second.SignersOf(3, start+5).Has(7) {
			t.Errorf("the copy's tip lists %v", second.Tip().Cosigned)
		}
		_, to, want, _ := l.Prove(3, start)
		if _, got, proof, err := second.Prove(3, start); err != nil || got != to || !slices.Equal(proof, want) {
			t.Errorf("the copy proves an entry to %v: %v", got, err)
		}
		l.Append(1, firstFive)
	}
}

func TestFollowsALogAcrossItsBoundaries(t *testing.T) {
	t.Parallel()
	l := logtest.New(t)
	for _, format := range []window.Format{window.Format1, window.Format2, window.Format3} {
		l.Author.Format = format
		l.Append(300, logtest.Everyone)
		l.Append(0, logtest.Everyone)
	}
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{})
	logtest.Eventually(t, "the copy is whole", func() bool { return c.Progress().Gaps == 0 && slices.Equal(c.Tip().Windows, l.Tip().Windows) })
	if log, err := c.Nodes().Subtree(0, l.Latest().Size); err != nil || log.Hash != l.Latest().Root {
		t.Errorf("the copy's tree has the root %v: %v", log.Hash, err)
	}
}
