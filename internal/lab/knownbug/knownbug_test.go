package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Error(...any) { r.failed = true }

func TestOnlyABugThatIsGoneFails(t *testing.T) {
	for _, failure := range []error{nil, errors.New("lost")} {
		r := &recorder{TB: t}
		if Shows(r, failure); r.failed != (failure == nil) {
			t.Errorf("with %v, failed is %v", failure, r.failed)
		}
	}
}
