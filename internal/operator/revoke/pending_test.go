package revoke

import (
	"testing"

	"github.com/lantern-trust/lantern/revocation"
)

func TestAnOlderRevocationDoesNotShortenANewerOnesMark(t *testing.T) {
	inWorld(t, func(w *world) {
		_, index := w.issue("owner", "site", "a.test")
		list, open := revocation.New([]revocation.Range{revocation.One(index)}, nil), w.Open()
		w.Expect(list, open)
		w.Expect(list, open-1)
		w.next()
		if w.next(); !w.IsPending(index) {
			t.Error("it is not pending in its last batch")
		}
	})
}
