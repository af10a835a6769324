package statuspage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
)

// amendmentNews is for how many batches an amendment in force is told of.
const amendmentNews = 24

// weighSubmitted notes the amendments that wait to be recorded. The log cannot bear
// those out, so each takes this operator's own word, or that of more than may be lying.
func (now *situation) weighSubmitted(reports map[int]*api.Health) {
	told := map[string]int{}
	for _, h := range reports {
		if a := h.Submitted; a != nil && a.Number == now.newest.Revision()+1 {
			changes := strings.Join(a.Changes, " ")
			if told[changes]++; h == now.own {
				told[changes] += now.policy.Faults()
			}
		}
	}
	maps.DeleteFunc(told, func(_ string, n int) bool { return n <= now.policy.Faults() })
	now.submitted = slices.Sorted(maps.Keys(told))
}

// amendments tells of each that is on its way or newly in force, or submitted, and what it changes.
func (now *situation) amendments() (news []string) {
	p := now.newest
	opens, changes := p.Opening(p.First()), strings.Join(p.Changes(), " ")
	switch {
	case p.Revision() == 0:
	case now.policy.Revision() < p.Revision():
		news = append(news, fmt.Sprintf("Amendment %d comes into force with batch %d, at %s. %s The operators will then be %v.",
			p.Revision(), p.First(), utc(opens), changes, p.Members()))
		for number := range now.awaited.All() {
			news = append(news, fmt.Sprintf("Operator %d is not known to be running, and should be by then.", number))
		}
	case now.time.Before(p.Opening(p.First() + amendmentNews)):
		news = append(news, fmt.Sprintf("Amendment %d is in force since batch %d. %s", p.Revision(), p.First(), changes))
	}
	for _, changes := range now.submitted {
		news = append(news, fmt.Sprintf("Amendment %d is submitted, and waits for a batch to record it. %s", p.Revision()+1, changes))
	}
	return news
}
