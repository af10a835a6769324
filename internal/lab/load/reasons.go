package load

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
)

// reasonsEachCall is how many sites' logs are asked for at once.
const reasonsEachCall = 8192

// A blame is the noes that honest operators gave one site's request, or the yeses that its certificate names.
type blame struct {
	serial population.Serial
	// An operator of 0 stands for any, as when ACME gives only the commonest reason.
	noes  []api.Verdict
	yeses policy.Set
}

// A reasonCheck holds blames until they are compared with the sites' log.
type reasonCheck struct {
	mu     sync.Mutex
	blames []blame
}

func (c *reasonCheck) add(blames ...blame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blames = append(c.blames, blames...)
}

func (c *reasonCheck) take() []blame {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := min(len(c.blames), reasonsEachCall)
	taken := c.blames[:n:n]
	c.blames = c.blames[n:]
	return taken
}

// doubt queues those of a request's verdicts that blame its site.
func (l *Load) doubt(serial population.Serial, verdicts ...api.Verdict) {
	noes := slices.DeleteFunc(slices.Clone(verdicts), func(v api.Verdict) bool {
		return v.Yes || sites.Grounds(v.Problem) == 0 || v.Operator != 0 && !l.roster.has(v.Operator)
	})
	if len(noes) > 0 {
		l.reasons.add(blame{serial: serial, noes: noes})
	}
}

// checkReasons compares all that is queued with the sites' log.
func (l *Load) checkReasons(ctx context.Context) error {
	for blames := l.reasons.take(); len(blames) > 0; blames = l.reasons.take() {
		serials := make([]population.Serial, len(blames))
		for i, b := range blames {
			serials[i] = b.serial
		}
		shown, err := l.Sites.Shown(ctx, serials)
		if err != nil {
			l.reasons.add(blames...)
			return err
		}
		for i, b := range blames {
			l.checkBlame(b, shown[i])
		}
	}
	return nil
}

func (l *Load) checkBlame(b blame, shown sites.Marks) {
	site := l.Population.Site(b.serial)
	for operator := range (b.yeses &^ shown.With(sites.Passed)).All() {
		if l.roster.has(operator) {
			l.violations.Addf(judge.Unvalidated, "the certificate of %s (%s) names operator %d, which was not shown the right answer", site.Base(), site.Class.Name, operator)
		}
	}
	var wrong judge.Violation
	for _, v := range b.noes {
		if !grounded(&site, v, shown) {
			wrong.Merge(judge.Violation{Count: 1, Examples: []string{
				fmt.Sprintf("%s (%s, %v): operator %d says %.300v", site.Base(), site.Class.Name, site.Method, v.Operator, v),
			}})
		}
	}
	wrong.Examples = wrong.Examples[:min(len(wrong.Examples), 1)]
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Reasons += len(b.noes)
	l.counts.FalseReasons.Merge(wrong)
}

// grounded reports whether a site showed an operator what its no says, at the
// name that it gives.
func grounded(site *population.Site, no api.Verdict, shown sites.Marks) bool {
	misled := shown.With(sites.Grounds(no.Problem))
	if no.Operator == 0 {
		return misled != 0
	}
	if !misled.Has(no.Operator) {
		return false
	}
	return no.Name == "" || shown.With(sites.AnyName).Has(no.Operator) || site.ShowsAt(no.Operator, no.Name)
}
