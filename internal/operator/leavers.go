package operator

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An operator that has left is nobody's peer, and no source of the log. Certificates may still
// need its signature on windows that it missed, so the others ask it for those, and for nothing else.

// hasLeft reports whether the log's latest window is one without this operator, for good.
func (o *Operator) hasLeft(latest *window.Signed) bool {
	p := o.Newest()
	return latest != nil && !(p.Members() | latest.Under(p).Members()).Has(o.number)
}

// asksLeaverForWindow reports whether this operator has left, and a call is for a stored window by its number.
// It may never catch up with peers, but such a window cannot pass for the newest.
func (o *Operator) asksLeaverForWindow(r *http.Request) bool {
	n, err := strconv.ParseUint(path.Base(r.URL.Path), 10, 64)
	latest := o.store.Latest()
	return err == nil && r.URL.Path == api.WindowPath(n) && o.hasLeft(latest) && n < latest.Number
}

// collectFromLeavers fetches the signatures that live windows lack of operators that have left, until ctx ends.
func (o *Operator) collectFromLeavers(ctx context.Context) error {
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	for pace.For(ctx, min(o.policy.Period/4, 10*time.Second)) {
		p, latest := o.Newest(), o.store.Latest()
		if latest == nil {
			continue
		}
		var ever policy.Set
		for earlier := range p.History() {
			ever |= earlier.Members()
		}
		for leaver := range (ever &^ p.Members() &^ latest.Under(p).Members() &^ policy.Set(0).With(o.number)).All() {
			for _, n := range o.store.Unsigned(leaver, latest.Window) {
				if !o.collect(ctx, hc, p, leaver, n) {
					break
				}
			}
		}
	}
	return nil
}

// collect adds a leaver's signature to window n, and reports whether it could. The leaver
// may be a liar, so all that is taken from it is a good signature on the window that is stored.
func (o *Operator) collect(ctx context.Context, hc *http.Client, p *policy.Policy, leaver int, n uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	source, err := logclient.New(p.Latest(leaver).URL, p, hc)
	if err != nil {
		return false
	}
	theirs, err := source.Window(ctx, n)
	if err != nil {
		return false
	}
	i := slices.IndexFunc(theirs.Signatures, func(s window.Signature) bool { return s.Operator == leaver })
	stored, err := o.store.Window(n)
	if err != nil || i < 0 || !o.keys.Cosigned(p, stored.Window, theirs.Signatures[i]) {
		return false
	}
	if err = o.store.Publish(stored.Merge(theirs.Signatures[i])); err != nil {
		o.log.Error("cannot store the signature of an operator that has left", "operator", leaver, "batch", n, "error", err)
	}
	return err == nil
}
