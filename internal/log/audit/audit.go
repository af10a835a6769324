// Package audit checks operators, mirrors and exports from the outside, with
// nothing but the policy file.
//
// It first gathers everyone's view, to learn how far the log has come and to
// catch forks. It then holds each source to that: first its heads, then its
// windows, bulk reads and tiles, all of them or a sample.
package audit

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/witness"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// parallelSources is how many sources are examined at once.
const parallelSources = 32

// A Verdict is what an audit makes of a source.
type Verdict string

// The verdicts, from best to worst.
const (
	OK          Verdict = "ok"
	Unwitnessed Verdict = "unwitnessed" // too few of Options.Witnesses vouch for its log
	Stale       Verdict = "stale"       // it lacks windows, signatures or entries that exist
	Unreachable Verdict = "unreachable" // it did not answer
	Wrong       Verdict = "wrong"       // it served what is not the log
)

func (v Verdict) rank() int {
	return slices.Index([]Verdict{OK, Unwitnessed, Stale, Unreachable, Wrong}, v)
}

// Options say what to audit. Only Policy is required.
type Options struct {
	Policy *policy.Policy
	// Sources are examined. References only tell how far the log has come.
	// Both default to the operators in force.
	Sources, References []string

	// Sample, if not zero, is how many bundles to check at each source.
	Sample int
	// Certificate, if set, is the one entry to check.
	Certificate *mtc.Certificate
	// SkipTiles leaves out the tlog-tiles, which take a request each.
	// They are most of a full audit's half hour. It is off since stock tools read them, and nothing else
	// checks them: use it for frequent audits between full ones (journal/decisions/auditing-a-dense-log.md).
	SkipTiles bool

	// Witnesses, if set, must have cosigned each source's log. The references serve their cosignatures.
	Witnesses *witness.Policy

	// Grace is how long a source has to catch up before it is stale. The
	// default is 30 seconds, or one period if that is less.
	Grace time.Duration
	// Timeout limits each request, unless its answer keeps arriving. The default is 15 seconds.
	Timeout time.Duration

	HTTP *http.Client
	// Progress, if set, is told of each batch checked, from any goroutine.
	Progress func(source string, done, total int)
}

// A Result is the audit of one source.
type Result struct {
	Source  string  `json:"source"`
	Verdict Verdict `json:"verdict"`
	Reason  string  `json:"reason,omitempty"`
	// Published is one more than the number of its newest window.
	Published uint64 `json:"published"`
	// What was checked and found right.
	Windows uint64 `json:"windows"`
	Entries uint64 `json:"entries"`
	Tiles   uint64 `json:"tiles"`

	// NotHeld is for how many expired batches the source says that it lacks entries which it has not pruned.
	NotHeld uint64 `json:"not_held,omitempty"`

	Evidence *Evidence `json:"-"` // if the verdict is Wrong

	firstBatch mtc.Subtree // the log of its checkpoint, if it has no window
}

// Run audits each source, and returns their results in order. A reference that
// is party to a fork gets a result too.
func Run(ctx context.Context, o Options) ([]Result, error) {
	o.Grace = cmp.Or(o.Grace, min(30*time.Second, o.Policy.Period))
	o.Timeout = cmp.Or(o.Timeout, 15*time.Second)
	if o.Sample < 0 || o.Grace < 0 || o.Timeout < 0 {
		return nil, errors.New("the sample, the grace and the timeout cannot be negative")
	}
	inForce := o.policyInForce(ctx)
	sources, err := logclient.NewAll(o.Sources, inForce, o.HTTP)
	if err != nil {
		return nil, err
	}
	references, err := logclient.NewAll(o.References, inForce, o.HTTP)
	if err != nil {
		return nil, err
	}
	subject, err := locate(o.Policy, o.Certificate)
	if err != nil {
		return nil, err
	}
	known := survey(ctx, &o, references, sources)
	if err := subject.checkClosed(o.Policy, known); err != nil {
		return nil, err
	}

	results := make([]Result, len(sources))
	exams, live := errgroup.WithContext(ctx)
	exams.SetLimit(parallelSources)
	for i, c := range sources {
		exams.Go(func() (err error) {
			e := &exam{Options: &o, client: c, references: references, known: known, subject: subject}
			results[i], err = e.run(live)
			return err
		})
	}
	err = exams.Wait()
	if err == nil && o.Witnesses != nil {
		demandWitnesses(ctx, &o, known, references, results)
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	for _, c := range references {
		if e := known.wrong[c.URL()]; e != nil && e.isFork() && !includes(sources, c) {
			results = append(results, wrongResult(e))
		}
	}
	return results, nil
}

// policyInForce says whom to examine or to refer to, where the options leave that open.
func (o *Options) policyInForce(ctx context.Context) *policy.Policy {
	if len(o.Sources) > 0 && len(o.References) > 0 {
		return o.Policy
	}
	operators := logclient.Operators(o.Policy, o.HTTP)
	newest, _ := operators.Newest(ctx, o.Timeout/5) // silence is for the exams to judge
	if published, err := operators.Published(ctx, o.Timeout/5, newest.First()); err == nil {
		return newest.At(published)
	}
	return newest
}
