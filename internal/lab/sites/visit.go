package sites

import (
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// A world is a scenario's sites and their log.
type world struct {
	*population.Population
	log *siteLog
}

func newWorld(p *population.Population) *world { return &world{p, newSiteLog(p)} }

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

// token returns the token of the name at a position.
func (v *visit) token(position int) string {
	return request.Token(v.world.Request(&v.site).OrderID(v.world.Policy()), v.site.Name(position))
}

// respond returns the key authorization that the site shows for a token, which
// may be wrong, or nothing if it has none up.
func (v *visit) respond(token string) string {
	account, switches := v.world.Account(&v.site), v.site.Due.Add(v.site.Class.After.Duration)
	switch {
	case v.behavior == scenario.NotFound,
		v.behavior == scenario.Late && time.Now().Before(switches),
		v.behavior == scenario.ShortLived && time.Now().After(switches):
		return ""
	case v.behavior == scenario.Impostor:
		account = v.world.OtherAccount(&v.site)
	case v.behavior == scenario.WrongAnswer:
		token = strings.Repeat("A", len(token))
	}
	return request.KeyAuthorization(token, account.Thumbprint)
}

// show logs the answer for the name at a position, or the lack of one. It comes
// before the answer is sent, so that no verdict can be ahead of the log.
func (v *visit) show(position int, answer string) {
	switch v.behavior {
	case scenario.Impostor, scenario.WrongAnswer, scenario.CAAForbid, scenario.CAACritical:
	default:
		if answer != "" {
			v.world.log.note(&v.site, v.operator, position)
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
