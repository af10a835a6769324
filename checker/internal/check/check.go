// Package check tests a run's record against the promises in PROMISES.md.
//
// Lines come in no order, so the record is read in passes, each of which needs
// only what the earlier ones found. Memory grows with the number of sites, and
// not with the size of the record.
package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// skew is how far the clocks that wrote a record may differ.
const skew = 100 * time.Millisecond

// Options are the bounds that a record does not state.
type Options struct {
	Deadline time.Duration // from a batch's close until it is served whole
	Failed   float64       // the share of good requests that may end without a certificate
	Refused  float64       // the share that may be refused, beside those
	Causes   bool          // demand a documented cause for each good owner that is lost
	AllowCut bool          // accept files that have no end line
}

type checker struct {
	Options
	*Report
	run    *record.Line
	policy *format.Policy
	liars  format.Set

	// mu guards roots, and the other three during the first pass, after which they are fixed.
	mu        sync.Mutex
	roots     map[uint64]format.Hash    // signed, by the size of the log
	observed  map[string][]*record.Line // the few lines about windows and faults, by type
	sites     map[uint64][]*site        // the attempts of each
	bySubject map[format.Hash]*site

	// What the observed lines come to; fixed before the later passes.
	windows     map[format.Hash]*window
	batches     map[uint64]*batch
	slices      map[format.Hash]*slice
	signed      reach // by any signature that counts for a certificate
	served      reach // by the views
	viewed      reach // not a size: how many windows each operator's own view came to
	signers     map[head]format.Set
	verified    map[format.Hash]int // the signer of each good signature, by the hash of it and its window
	disabled    map[int]spans       // by operator
	faulty      map[int]spans       // the same for any fault, and with no time to settle
	outages     spans
	wrongClocks format.Set
	troubled    map[int]time.Time // when each operator first suffered anything
}

// Run checks a record. An error means that it could not be read; a broken
// promise is in the report.
func Run(files []*record.File, options Options) (*Report, error) {
	c, err := newChecker(files, options)
	if err != nil {
		return nil, err
	}
	first := record.Handlers{"request": c.readRequest}
	for _, kind := range []string{"amendment", "window", "slice", "checkpoint", "signature", "seen", "served", "view", "fault", "list", "revocation"} {
		first[kind] = c.keep
	}
	if err := record.Scan(files, first); err != nil {
		return nil, err
	}
	c.readAmendments()
	c.readFaults()
	c.readSlices()
	c.poolSignatures()
	c.checkViews(c.readViews())
	c.findBatches()
	c.checkOneHead()
	c.checkSlices()
	c.readCheckpoints()
	c.checkDecisions()
	c.checkChain()

	// An ACME order's IDs, and so its right answers, are known only from these.
	second := record.Handlers{"entries": c.readEntries, "order": c.aboutRequest(c.readNewOrder), "ack": c.aboutRequest(c.readAck)}
	if err := record.Scan(files, second); err != nil {
		return nil, err
	}
	err = record.Scan(files, record.Handlers{
		"shown":    c.aboutSite(c.readShown),
		"caa":      c.aboutSite(c.readCAA),
		"status":   c.aboutRequest(c.readStatus),
		"obtained": c.aboutRequest(c.readObtained),
	})
	if err != nil {
		return nil, err
	}
	c.checkEntries()
	for _, s := range c.bySubject {
		c.checkValidation(s)
		c.checkOutcome(s)
		c.checkNotStranded(s)
		c.checkOrder(s)
	}
	for _, attempts := range c.sites {
		c.checkOneKey(attempts)
		c.checkCause(attempts)
	}
	c.checkRevocations()
	c.checkPublication()
	c.checkRun(files)
	return c.Report, nil
}

func newChecker(files []*record.File, options Options) (*checker, error) {
	run := files[0].Run
	for _, f := range files[1:] {
		if f.Run.Policy != run.Policy || f.Run.Every != run.Every || f.Run.FirstBatch != run.FirstBatch {
			return nil, fmt.Errorf("%s and %s differ in policy, every or first_batch", files[0].Path, f.Path)
		}
		if len(f.Run.Mirrors) > len(run.Mirrors) {
			run = f.Run
		}
	}
	p, err := format.ParsePolicy(run.Policy)
	if err != nil {
		return nil, err
	}
	liars := format.SetOf(run.Liars...)
	if liars.Len() > len(p.Operators)-p.Quorum {
		return nil, fmt.Errorf("nothing is promised with liars %v", liars)
	}
	return &checker{
		Options: options, Report: NewReport(run.Scenario), run: run, policy: p, liars: liars,
		slices: map[format.Hash]*slice{}, roots: map[uint64]format.Hash{}, signed: reach{}, served: reach{}, viewed: reach{},
		observed: map[string][]*record.Line{}, sites: map[uint64][]*site{}, bySubject: map[format.Hash]*site{},
		windows: map[format.Hash]*window{}, batches: map[uint64]*batch{}, signers: map[head]format.Set{},
		verified: map[format.Hash]int{}, disabled: map[int]spans{}, faulty: map[int]spans{}, troubled: map[int]time.Time{},
	}, nil
}

func (c *checker) keep(l *record.Line) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.observed[l.Type] = append(c.observed[l.Type], l)
}

// inOrder returns the observed lines of one type, earliest first.
func (c *checker) inOrder(kind string) []*record.Line {
	lines := c.observed[kind]
	slices.SortFunc(lines, func(a, b *record.Line) int { return a.Time.Compare(b.Time) })
	return lines
}

// honest reports whether a source is held to the promises.
func (c *checker) honest(source string) bool {
	return !slices.ContainsFunc(c.run.Liars, func(n int) bool { return source == operatorSource(n) })
}

func operatorSource(n int) string { return fmt.Sprint("operator-", n) }

// checkRun makes sure that a pass means something: the record is whole, and
// the consortium did not keep its promises by issuing nothing.
func (c *checker) checkRun(files []*record.File) {
	for _, f := range files {
		if !f.Whole && !c.AllowCut {
			c.Violate("record/incomplete", "%s has no end line, or not as many lines as that says", f.Path)
		}
	}
	good, failed, refused := 0, 0, 0
	for _, attempts := range c.sites {
		if attempts[0].expect != "issued" {
			continue
		}
		good++
		// A later attempt makes up for a refusal, and not for an acknowledgement that came to nothing.
		broken := slices.ContainsFunc(attempts, func(s *site) bool { return s.acknowledged && !s.issued() })
		if !broken && slices.ContainsFunc(attempts, (*site).issued) {
			continue
		}
		failed++
		acknowledged := slices.ContainsFunc(attempts, func(s *site) bool { return s.acknowledged })
		if !acknowledged && slices.ContainsFunc(attempts, func(s *site) bool { return s.refused }) {
			refused++
		}
	}
	c.Count("requests", len(c.sites))
	c.Count("good requests", good)
	c.Count("good requests without a certificate", failed)
	excused := min(float64(refused), c.Refused*float64(good))
	if float64(failed)-excused > c.Failed*float64(good) {
		c.Violate("P4/good-failed", "%d of %d good requests have no certificate, and %d of those were refused", failed, good, refused)
	}
}
