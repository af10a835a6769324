// Command entry-order measures, for several orders of a batch's entries, their
// stored size and the work that a rehearsal leaves for the close. It uses one core.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const size = 250_000

type site struct {
	subject    []byte
	reversed   string // the first name, label by label
	validators policy.Set
}

type entry struct {
	*site
	validators policy.Set
}

// A world says who has validated site i when the given number have arrived.
type world struct {
	name       string
	validators func(s *site, i, arrived int) policy.Set
}

func calm(s *site, _, _ int) policy.Set { return s.validators }

// headline has operator 7 down and operator 6 a sixth of a period behind. One site
// in fifty lies to a fast operator, so its entry appears late.
func headline(_ *site, i, arrived int) (validators policy.Set) {
	for operator := 1; operator <= 6; operator++ {
		if i%250 != 50*(operator-1) && (operator < 6 || i < arrived-size/6) {
			validators = validators.With(operator)
		}
	}
	return validators
}

type order struct {
	name string
	sort func([]entry)
}

func byName(entries []entry) {
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.reversed, b.reversed) })
}

func byValidators(entries []entry) {
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.validators, a.validators) })
}

func inEachBundle(sort func([]entry)) func([]entry) {
	return func(entries []entry) {
		for run := range slices.Chunk(entries, bundle.Width) {
			sort(run)
		}
	}
}

func main() {
	seed := flag.Uint64("seed", 1, "of the sites")
	flag.Parse()
	p, _ := policytest.New(policy.Policy{}, 7)
	sites := makeSites(&history.Author{Policy: p, Seed: *seed})
	fmt.Println("world\torder\tbytes an entry\tbundles left\tof\tsort ms\tbuild ms")
	for _, w := range []world{{"calm", calm}, {"headline", headline}} {
		for _, o := range []order{
			{"arrival", func([]entry) {}},
			{"reversed name", byName},
			{"validator set", byValidators},
			{"reversed name in each bundle", inEachBundle(byName)},
			{"validator set in each bundle", inEachBundle(byValidators)},
		} {
			measure(p, sites, w, o)
		}
	}
}

func makeSites(author *history.Author) []site {
	sites := make([]site, size)
	for i := range sites {
		s := author.Site(0, i)
		subject, err := mtc.AppendSubject(nil, s.Key, s.Names)
		if err != nil {
			log.Fatal(err)
		}
		labels := strings.Split(s.Names[0], ".")
		slices.Reverse(labels)
		sites[i] = site{subject, strings.Join(labels, "."), s.Validators}
	}
	return sites
}

// measure rehearses on all but the last hundredth of the period, and then closes.
func measure(p *policy.Policy, sites []site, w world, o order) {
	included := func(arrived int) (entries []entry) {
		for i := range sites[:arrived] {
			if validators := w.validators(&sites[i], i, arrived); validators.Len() >= p.Quorum {
				entries = append(entries, entry{&sites[i], validators})
			}
		}
		return entries
	}
	before, entries := included(size*99/100), included(size)
	o.sort(before)
	rehearsed := slices.Collect(slices.Chunk(before, bundle.Width))
	started := time.Now()
	o.sort(entries)
	sorting := time.Since(started)

	var (
		builder         bundle.Builder
		encoded         []byte
		building        time.Duration
		bytes, left, at int
	)
	template := p.Template(0)
	for run := range slices.Chunk(entries, bundle.Width) {
		started := time.Now()
		for _, e := range run {
			encoded = template.AppendEntry(encoded[:0], e.subject, uint64(e.validators))
			builder.Add(encoded)
		}
		bytes += len(builder.Finish().Data)
		if at >= len(rehearsed) || !slices.Equal(run, rehearsed[at]) {
			left, building = left+1, building+time.Since(started)
		}
		at++
	}
	fmt.Printf("%s\t%s\t%.2f\t%d\t%d\t%d\t%d\n", w.name, o.name, float64(bytes)/float64(len(entries)), left, at, sorting.Milliseconds(), building.Milliseconds())
}
