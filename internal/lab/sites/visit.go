package sites

import (
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// A world is a scenario's sites and their log.
type world struct {
	*population.Population
	log       *siteLog
	responses responses
	limits    map[hostVisitor]*limit // fixed
	// timeout is the longest that a site may take, and still not be to blame.
	timeout time.Duration
}

type hostVisitor struct{ host, operator int }

// A limit is what a host allows one operator.
type limit struct {
	*rate.Limiter
	visits atomic.Int64 // allowed or not
}

func (l *limit) allow() bool {
	l.visits.Add(1)
	return l.Allow()
}

func newWorld(p *population.Population, marks []Mark) *world {
	// The operator's clock starts a little before the site's.
	timeout := p.Scenario().Consortium.SiteTimeout() * 9 / 10
	w := &world{Population: p, log: newSiteLog(p, marks), limits: make(map[hostVisitor]*limit), timeout: timeout}
	w.responses.log, w.responses.stamps = w.log, make([]uint32, p.Total())
	for _, h := range p.Scenario().Load.HostLimits {
		for operator := range p.Policy().Members().All() {
			w.limits[hostVisitor{h.Host, operator}] = &limit{Limiter: rate.NewLimiter(rate.Limit(h.Rate), h.Rate)}
		}
	}
	return w
}

// A visit is one operator's question about one name of a scenario's site.
type visit struct {
	*vantage
	world    *world
	site     population.Site
	position int
	prefix   string            // the labels before the site's name
	behavior scenario.Behavior // towards this operator
}

// visit returns the visit to a lower-case name, or nil if no site has it.
func (v *vantage) visit(name string) *visit {
	w := v.world.Load()
	if w == nil {
		return nil
	}
	site, position, prefix, ok := w.Lookup(name)
	if !ok {
		return nil
	}
	behavior := scenario.Honest
	if site.Shows(v.operator, position) {
		behavior = site.Class.Behavior
	}
	return &visit{vantage: v, world: w, site: site, position: position, prefix: prefix, behavior: behavior}
}

// token returns the token that the owner has up for the name at a position, if any.
func (v *visit) token(position int) string {
	if r, ok := v.world.responses.get(v.site.Serial); position < len(r.Tokens) {
		return r.Tokens[position]
	} else if ok || v.site.ACME {
		return ""
	}
	return request.Token(v.world.Request(&v.site).OrderID(v.world.Policy()), v.site.Name(position))
}

// respond returns the key authorization that the site shows for a token, which
// may be wrong, or nothing if it has none up. It logs the grounds that either gives.
func (v *visit) respond(token string, missing Mark) string {
	account, switches := v.world.Account(&v.site), v.site.Due.Add(v.site.Class.After.Duration)
	switch {
	case token == "":
		v.fail(missing | AnyName)
		return ""
	case v.behavior == scenario.NotFound,
		v.behavior == scenario.Late && time.Now().Before(switches),
		v.behavior == scenario.ShortLived && time.Now().After(switches):
		v.fail(missing)
		return ""
	case v.behavior == scenario.Impostor:
		v.fail(BadAnswer)
		account = v.world.OtherAccount()
	case v.behavior == scenario.WrongAnswer:
		v.fail(BadAnswer)
		token = strings.Repeat("A", len(token))
	}
	// The operator may be checking a request that the owner has since given up on.
	if r, _ := v.world.responses.get(v.site.Serial); r.Replaces && v.site.Method != request.HTTP01 {
		v.fail(BadAnswer | AnyName)
	}
	return request.KeyAuthorization(token, account.Thumbprint)
}

// fail logs grounds for a no. Like show, it comes before the operator can know.
func (v *visit) fail(grounds Mark) { v.world.log.fail(&v.site, v.operator, grounds) }

// slow logs grounds for a no if the site takes too long over an answer.
func (v *visit) slow(takes time.Duration, grounds Mark) {
	if takes >= v.world.timeout {
		v.fail(grounds | AnyName)
	}
}

// show logs the answer for the name at a position, or the lack of one. It comes
// before the answer is sent, so that no verdict can be ahead of the log.
func (v *visit) show(position int, answer string) {
	switch v.behavior {
	case scenario.Impostor, scenario.WrongAnswer, scenario.CAAForbid, scenario.CAACritical:
	default:
		if answer != "" {
			v.world.log.pass(&v.site, v.operator, position)
		}
	}
	if v.record.Keeps(v.site.Serial) {
		v.record.Write("shown", record.Shown{
			Time: time.Now(), Site: v.site.Serial, Operator: v.operator, Name: v.site.Name(position),
			Method: v.site.Method.String(), Answer: answer, Behavior: string(v.behavior),
		})
	}
}

// classLatency is what the site's class adds to a challenge response.
func (v *visit) classLatency() time.Duration {
	return v.world.ClassLatency(&v.site, v.operator, v.position)
}
