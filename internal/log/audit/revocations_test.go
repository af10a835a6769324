package audit_test

import (
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func TestAChangedOrWithheldListIsFlagged(t *testing.T) {
	l := logtest.New(t)
	for n := range byte(logtest.WindowLength + 1) {
		l.Revoke(0, revocation.New(nil, []mtc.Hash{{n}}))
	}
	expect(t, l, run(t, l, audit.Options{}, l.URL), audit.OK, "")
	expect(t, l, run(t, l, audit.Options{}, altering(t, l.Handler, api.PathView, flip)), audit.Wrong, "revocation list")
	// Even a sample has every live list.
	for n, options := range map[uint64]audit.Options{0: {}, 2: {Sample: 1}} {
		path := api.RevocationsPath(n)
		expect(t, l, run(t, l, options, altering(t, l.Handler, path, flip)), audit.Wrong, path)
		mux := http.NewServeMux()
		mux.Handle("/", l.Handler)
		mux.Handle(path, http.NotFoundHandler())
		expect(t, l, run(t, l, options, logtest.Serve(t, mux)), audit.Stale, path)
	}
}
