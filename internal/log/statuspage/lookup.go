package statuspage

import (
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
)

// A result is the answer to a look-up. What does not apply is empty.
type result struct {
	code      int
	Heading   string
	State     state
	Next      []string // what happens next, or what to do
	Elsewhere []link   // the same look-up at other servers
	Facts     []fact
	Rows      []verdictRow
	Proof     *drawing
	Search    *search
}

// A fact is a labelled value. Code marks one that is a hash or an ID.
type fact struct {
	Label, Value string
	Code         bool
}

func failure(code int, text string, next ...string) *result {
	return &result{code: code, Heading: "Look-up", State: state{"bad", text}, Next: next}
}

// A lookUp is one query, in the situation in which it is answered.
type lookUp struct {
	*Page
	now   *situation
	query query
}

func (l *lookUp) answer(ctx context.Context) *result {
	switch q := l.query; {
	case q.name != "":
		return l.name(ctx)
	case q.request != nil:
		return l.request(ctx, *q.request)
	case q.certificate != nil:
		return l.certificate(q.certificate)
	case q.entry != nil:
		return l.entry(*q.entry)
	}
	return l.query.mistake.explain()
}

// cannotTell turns r into the answer of a server that lacks what it would need.
// It must not pass for a no.
func (l *lookUp) cannotTell(r *result, why string) *result {
	r.State, r.Next, r.Elsewhere = state{"wait", l.now.self() + " is behind"}, []string{why}, l.elsewhere()
	return r
}

// elsewhere returns links to the same look-up at the operators.
func (l *lookUp) elsewhere() []link {
	if link := l.query.link(); len(link) <= maxLinkSize {
		return l.now.elsewhere(link)
	}
	links := l.now.elsewhere("")
	for i := range links {
		links[i].Certificate = base64.RawURLEncoding.EncodeToString(l.query.certificate)
	}
	return links
}

func (l *lookUp) name(ctx context.Context) *result {
	before := uint64(math.MaxUint64)
	if l.query.before != nil {
		before = *l.query.before
	}
	found, err := l.searcher.search(ctx, l.query.name, before)
	if err != nil {
		r := failure(http.StatusServiceUnavailable, "Too many searches are running here", "Try again in a moment.")
		r.Elsewhere = l.now.elsewhere(l.query.link())
		return r
	}
	for i := range found.Hits {
		found.Hits[i].Expired = l.now.time.After(found.Hits[i].NotAfter)
	}
	r := &result{code: http.StatusOK, Heading: l.query.name, Search: found}
	switch {
	case l.now.behind(), l.now.outdated && l.query.before == nil && len(found.Hits) == 0:
		return l.cannotTell(r, l.now.lag()+" Newer entries and revocations do not show here.")
	case found.Unread > 0:
		return l.cannotTell(r, fmt.Sprintf("It has yet to copy %s, whose entries do not show here.", plural(found.Unread, "live batch", "live batches")))
	case found.doubted:
		return l.cannotTell(r, revocationsUnread)
	case len(found.Hits) > 0 && l.Operator == nil:
		r.Next = []string{revokedSince}
	case len(found.Hits) > 0:
	case found.Before > 0:
		r.State = state{"plain", "No entry for this name so far"}
	case l.query.before != nil:
		r.State = state{"plain", "No older entry for this name"}
	default:
		r.State = state{"plain", "No entry for this name"}
		r.Next = []string{"A request that is pending or was rejected is not in the log: look it up by its ID, at the operator that it was sent to."}
		if l.unseen() == nil {
			r.Next[0] = "No certificate that is still valid covers it. " + r.Next[0]
		}
	}
	if unseen := l.unseen(); unseen != nil && l.query.before == nil {
		r.Next, r.Elsewhere = append(unseen, r.Next...), l.now.elsewhere(l.query.link())
	}
	return r
}
