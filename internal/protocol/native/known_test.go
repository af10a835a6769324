package native

import (
	"errors"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugARequestLapsesWhileItsFifthValidatorIsStarved(t *testing.T) {
	b := opened(t)
	b.say(yes, 1, 2, 3, 4)
	b.Batch = consortium.Lifetime
	b.wait(maxAskGap)
	b.say(yes, 5, 6, 7)
	var failure error
	if !slices.ContainsFunc(b.News(), func(n News) bool { return n.Event == Passed }) {
		failure = errors.New("it had its turn, and all have passed it, but it must be made again")
	}
	knownbug.Shows(t, failure)
}
