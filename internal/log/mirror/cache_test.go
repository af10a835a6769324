package mirror_test

import (
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

// A cache that goes by the path alone gives every reader the answer to no query, or to the first reader's.
func TestACacheThatIgnoresTheQueryConvictsNobody(t *testing.T) {
	t.Parallel()
	for _, kept := range []string{"", "from=1&count=1", "from=0&count=1"} {
		l := logtest.New(t, 5000, 600)
		cache := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.RawQuery = kept
			l.Handler.ServeHTTP(w, r)
		}))
		for _, sample := range []int{0, 5} {
			results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: []string{cache}, Sample: sample})
			if err != nil || results[0].Verdict != audit.OK || results[0].Entries == 0 {
				t.Fatalf("with the query %q, an audit gives %+v, %v", kept, results, err)
			}
		}
		c := emptyCopy(t, l)
		follow(t, c, mirror.Options{}, cache)
		awaitWhole(t, c, l)
	}
}
