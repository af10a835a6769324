package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	// healthTimeout is how long the page waits for an operator's health, and
	// reportLife how long it then keeps all that it was told.
	healthTimeout = 1500 * time.Millisecond
	reportLife    = 2 * time.Second
)

// A condition is how an operator stands, in words that follow "is".
type condition string

const (
	up          condition = "up"
	unreachable condition = "unreachable"
	recovering  condition = "recovering"
	failing     condition = "failing"
	impaired    condition = "impaired" // taking part, with something broken
	halted      condition = "halted"   // endorsing no new certificate
	cutOff      condition = "cut off"  // running, and in touch with less than a quorum
)

// A situation is what this server can tell of the consortium at one time. The
// last batch does not tell it: that looks the same until the next is due.
type situation struct {
	policy *policy.Policy // in force
	newest *policy.Policy
	time   time.Time
	own    *api.Health // nil at a mirror
	forked bool
	heard  int // how many operators have reported
	// level is how many of them have just said that they have no batch which this server lacks.
	level  int
	outrun bool // one of them says that it has such a batch
	// unconfirmed says that no quorum has told this operator that it has every slice, and
	// overtaken that one of them says that it has a later one.
	unconfirmed, overtaken bool
	// outdated says that a mirror may lack a slice that is over a minute old.
	outdated bool
	answered policy.Set
	spare    int // see [api.Spare]
	unlinked policy.Set
	awaited  policy.Set // newcomers that most operators do not hear
	// since is from when this server has found issuance stopped, or no operator answering.
	since time.Time
	stall time.Duration // see [api.Stall]
	apart time.Duration // for how long most of those that answer have had no quorum
	full  bool          // see [api.BatchIsFull]

	conditions map[int]condition
	reasons    map[int]string // by its own word, for an operator that is failing or impaired
	halts      api.Halts
	submitted  []string // the changes of each amendment that waits to be recorded
	// This server has the first held batches. At least published exist.
	held, published uint64
}

// survey asks the operators how they are. An operator's links do not tell it that:
// a peer that can give no verdict is still heard from.
// It uses no report that was asked for before since.
func (s *Page) survey(since time.Time) *situation {
	now := &situation{policy: s.inForce(), newest: s.Store.Policy(), published: s.Store.Count(), forked: s.Store.Progress().Forks > 0}
	reports := map[int]*api.Health{}
	if s.Operator != nil {
		now.own = new(s.Operator.Health())
	}
	poll := s.reports.get(s.Now, reportLife, since, s.askHealth)
	maps.Copy(reports, poll.reports)
	if now.own != nil {
		reports[now.own.Operator] = now.own
	}
	now.held, now.time = s.Store.View().Published(), s.Now()
	// This server may have been paused since it asked.
	recent := now.time.Sub(poll.asked) < 2*(healthTimeout+reportLife)
	for number, h := range reports {
		now.answered, now.outrun = now.answered.With(number), now.outrun || h.Published > now.held
		now.overtaken = now.overtaken || now.own != nil && h.Slice > now.own.Slice
		if h.Published <= now.held && recent && !h.Recovering {
			now.level++
		}
	}
	now.outdated = s.Operator == nil && now.policy.Instant && s.mayLackSlices(now, reports, recent)
	now.weigh(reports)
	now.weighSubmitted(reports)
	now.since = s.outages.stoppedSince(now)
	return now
}

// mayLackSlices reports whether a mirror's newest slice is over a minute old, and too few operators have just said that it is the last.
func (s *Page) mayLackSlices(now *situation, reports map[int]*api.Health, recent bool) bool {
	last := &window.Slice{Time: now.policy.Opening(now.held).UnixMilli()}
	if shown := s.Store.Shown(); shown != nil {
		last = shown.Slice
	} else if w := s.Store.Latest(); w != nil {
		last = cmp.Or(w.Slice(), last)
	}
	level := 0
	for _, h := range reports {
		if recent && !h.Recovering && h.Slice <= last.Number {
			level++
		}
	}
	return level <= now.policy.Faults() && now.time.Sub(time.UnixMilli(last.Time)) > time.Minute
}

// A poll is the operators' answers to one round of asking.
type poll struct {
	asked   time.Time
	reports map[int]*api.Health
}

func (s *Page) askHealth() poll {
	asked, p := s.Now(), s.inForce()
	reports := askAll(p.Members(), func(ctx context.Context, number int) (*api.Health, error) {
		return client.NewOperator(p.Operator(number).URL, s.HTTP).Health(ctx)
	})
	maps.DeleteFunc(reports, func(number int, h *api.Health) bool { return h.Operator != number || h.Policy != p.Hash() })
	return poll{asked, reports}
}

// askAll returns, by operator, the answers that come within healthTimeout.
func askAll[A any](operators policy.Set, ask func(context.Context, int) (A, error)) map[int]A {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	answers := map[int]A{}
	for number, a := range pace.Ask(ctx, slices.Collect(operators.All()), 0, ask) {
		if a.Err == nil {
			answers[number] = a.Value
		}
	}
	return answers
}

// weigh believes an operator about itself, and most of them about anything else.
func (now *situation) weigh(reports map[int]*api.Health) {
	now.heard, now.conditions, now.reasons = len(reports), map[int]condition{}, map[int]string{}
	all := slices.Collect(maps.Values(reports))
	now.halts = api.Halts{}
	now.stall, now.full = api.Stall(now.policy, all), api.BatchIsFull(now.policy, all)
	var counts []uint64
	var apart []time.Duration
	for _, h := range reports {
		if apart = append(apart, h.NoQuorum); !h.Recovering { // It may have an old disk.
			counts = append(counts, h.Published)
		}
	}
	now.apart = day.Median(apart)
	slices.Sort(counts)
	if len(counts) > 0 {
		now.published = max(now.published, min(counts[len(counts)/2], now.policy.OpenBatch(now.time)))
	}
	for number := range now.policy.Members().All() {
		if h := reports[number]; h != nil {
			now.conditions[number], now.reasons[number] = now.diagnose(h)
		} else {
			now.conditions[number] = hearsay(number, reports)
		}
		now.halts.Add(number, haltOf(number, reports))
		if c := now.conditions[number]; now.halts[number] != "" && (c == up || c == impaired) {
			now.conditions[number] = halted
		}
	}
	for number := range (now.newest.Members() &^ now.policy.Members()).All() {
		if hearsay(number, reports) == unreachable {
			now.awaited = now.awaited.With(number)
		}
	}
	now.spare, now.unlinked = api.Spare(now.policy, now.those(up, impaired), all)
}

// diagnose puts an operator's faults as the page does. A batch that most of them lack, or a stall
// that they share, is left to the headline.
func (now *situation) diagnose(h *api.Health) (c condition, reason string) {
	faults := h.Diagnose(now.policy, now.time)
	first := func(kind api.FaultKind) int {
		return slices.IndexFunc(faults, func(f api.Fault) bool { return f.Kind == kind })
	}
	switch {
	case first(api.Failing) >= 0:
		return failing, faults[first(api.Failing)].Why
	case first(api.Isolated) >= 0:
		return cutOff, ""
	case first(api.Recovering) >= 0:
		return recovering, ""
	case first(api.Behind) >= 0 && h.Published < now.published:
		return failing, faults[first(api.Behind)].Why
	case first(api.Stalled) >= 0 && now.stall == 0:
		return impaired, faults[first(api.Stalled)].Why
	case first(api.Impaired) >= 0:
		return impaired, faults[first(api.Impaired)].Why
	}
	return up, ""
}

// hearsay returns what most operators say of one that has not answered.
func hearsay(number int, reports map[int]*api.Health) condition {
	var seenUp, seenReady int
	for _, h := range reports {
		if i := slices.IndexFunc(h.Peers, func(peer api.Peer) bool { return peer.Operator == number }); i >= 0 && h.Peers[i].Up {
			seenUp++
			if h.Peers[i].TakesPart() {
				seenReady++
			}
		}
	}
	switch {
	case 2*seenReady > len(reports):
		return up
	case 2*seenUp > len(reports):
		return recovering
	}
	return unreachable
}

// haltOf returns an operator's reason for a halt, by its own word or else by that of most others.
func haltOf(number int, reports map[int]*api.Health) string {
	if h := reports[number]; h != nil {
		return h.Halted
	}
	heard := map[string]int{}
	for _, h := range reports {
		reason := h.Halts()[number]
		if heard[reason]++; 2*heard[reason] > len(reports) {
			return reason
		}
	}
	return ""
}

// those returns the operators that are in any of the conditions.
func (now *situation) those(conditions ...condition) (operators policy.Set) {
	for number, c := range now.conditions {
		if slices.Contains(conditions, c) {
			operators = operators.With(number)
		}
	}
	return operators
}

// stopped reports whether too few operators are up to sign anything.
func (now *situation) stopped() bool {
	return now.heard > 0 && now.those(up, impaired, halted).Len() < now.policy.Quorum
}

// issuesNothing is stopped, and is also true if halts have stopped only new certificates.
func (now *situation) issuesNothing() bool {
	return now.heard > 0 && now.those(up, impaired).Len() < now.policy.Quorum
}

// behind reports whether batches or slices are, or may well be, published that this server lacks.
// In an outage it takes the word of too many operators for a quorum.
func (now *situation) behind() bool {
	return now.lacksBatch() || now.unconfirmed && (now.overtaken || now.own.Recovering || !now.stopped() || now.level <= now.policy.Faults())
}

// lacksBatch is behind for batches. Once one is due, it is not published only if too many operators
// for a quorum lack it too, and none has it.
func (now *situation) lacksBatch() bool {
	due := now.policy.OpenBatch(now.time)
	return now.published > now.held || (now.outrun || now.level <= now.policy.Faults()) && due > now.held
}

func (now *situation) title() string {
	if now.own == nil {
		return "Mirror"
	}
	return now.nameOf(now.own.Operator)
}

// nameOf names an operator, whether or not it has a seat now.
func (now *situation) nameOf(number int) string {
	if o := cmp.Or(now.policy.Operator(number), now.newest.Latest(number)); o != nil {
		return o.Name
	}
	return fmt.Sprint("Operator ", number) // a newcomer, whose log does not name it yet
}

// self names this server at the start of a sentence.
func (now *situation) self() string {
	if now.own == nil {
		return "This mirror"
	}
	return "This operator"
}

// lag says how far behind this server is.
func (now *situation) lag() string {
	if !now.lacksBatch() {
		return now.self() + " cannot confirm that it has all that the others have signed."
	}
	has := "no batch yet"
	if now.held > 0 {
		has = fmt.Sprintf("the batches up to %d", now.held-1)
	}
	if now.published > now.held {
		return fmt.Sprintf("%s has %s, and batch %d is published.", now.self(), has, now.published-1)
	}
	return fmt.Sprintf("%s has %s, and batch %d has closed.", now.self(), has, now.policy.OpenBatch(now.time)-1)
}

type link struct {
	Text, URL   string
	Certificate string // to post there, if it is too long for an address
}

// elsewhere returns links to a page at the other operators: those that have just answered, and of them
// those that are up, if any is. If none has answered, the fault may be in this server's own network.
func (now *situation) elsewhere(query string) (links []link) {
	others := now.policy.Members()
	if now.own != nil {
		others &^= policy.Set(0).With(now.own.Operator)
	}
	best := cmp.Or(others&now.answered&now.those(up, impaired), others&now.answered, others)
	for _, op := range now.policy.Operators {
		if best.Has(op.Number) {
			links = append(links, link{Text: op.Name, URL: strings.TrimSuffix(op.URL, "/") + "/" + query})
		}
	}
	return links
}
