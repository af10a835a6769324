package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

// Class is one [[class]] table: a share of the sites and how they behave. The
// sites in no class are honest.
type Class struct {
	Name     string   `toml:"name"` // default: the behavior
	Share    float64  `toml:"share"`
	Behavior Behavior `toml:"behavior"`
	Expect   Outcome  `toml:"expect"`

	// The behavior is shown to the operators in To, or to ToRandom of them
	// drawn for each site, or else to all. The others see an honest site.
	To       []int `toml:"to"`
	ToRandom int   `toml:"to_random"`
	OneName  bool  `toml:"one_name"` // only one of a request's names shows it

	Names   int               `toml:"names"`   // in each request; default: as the load's mix has it
	Hosts   []int             `toml:"hosts"`   // keep the class on these hosts; 0 is the busiest
	Latency Latency           `toml:"latency"` // added to each challenge response
	Hops    int               `toml:"hops"`    // of Redirect and CNAME; default 1
	After   tomlfile.Duration `toml:"after"`   // of Late and ShortLived, from the planned sending
}

// Outcome is what should become of a request.
type Outcome string

// The outcomes. A request that should be issued is called good.
const (
	Issued   Outcome = "issued"
	Rejected Outcome = "rejected"
	Either   Outcome = "either"
)

// Behavior is what a site does. scenarios/README.md describes each.
type Behavior string

// The behaviors.
const (
	Honest        Behavior = "honest"
	Redirect      Behavior = "redirect"
	RedirectHTTPS Behavior = "redirect-https"
	CNAME         Behavior = "cname"
	CAAAllow      Behavior = "caa-allow"
	Truncate      Behavior = "truncate"
	Throttle      Behavior = "throttle"
	Flaky         Behavior = "flaky"
	Late          Behavior = "late"
	ShortLived    Behavior = "short-lived"

	RedirectLoop Behavior = "redirect-loop"
	CAAForbid    Behavior = "caa-forbid"
	CAACritical  Behavior = "caa-critical"
	NXDomain     Behavior = "nxdomain"
	ServFail     Behavior = "servfail"
	DNSSilence   Behavior = "dns-silence"
	NotFound     Behavior = "not-found"
	WrongAnswer  Behavior = "wrong-answer"
	Impostor     Behavior = "impostor"
	Silence      Behavior = "silence"
	Firewall     Behavior = "firewall"
	Parked       Behavior = "parked"
	Reset        Behavior = "reset"
	Endless      Behavior = "endless"
)

// Behaviors returns every behavior.
func Behaviors() []Behavior {
	return append([]Behavior{Honest, Redirect, RedirectHTTPS, CNAME, CAAAllow, Truncate, Throttle, Flaky, Late, ShortLived}, failingBehaviors()...)
}

// failingBehaviors returns those that never pass.
func failingBehaviors() []Behavior {
	return []Behavior{
		RedirectLoop, CAAForbid, CAACritical, NXDomain, ServFail, DNSSilence,
		NotFound, WrongAnswer, Impostor, Silence, Firewall, Parked, Reset, Endless,
	}
}

// NeedsHTTP reports whether b is something that only a web server can do, so
// that its sites use http-01.
func (b Behavior) NeedsHTTP() bool {
	return slices.Contains([]Behavior{
		Redirect, RedirectHTTPS, Throttle, Flaky, RedirectLoop, NotFound, Silence, Firewall, Parked, Reset, Endless,
	}, b)
}

const (
	maxHops         = 20
	maxFailingShare = 0.95
)

func checkClasses(classes []Class, operators int, load Load) error {
	var all, failing float64
	names := make(map[string]bool)
	for i := range classes {
		c := &classes[i]
		if err := c.check(operators, load); err != nil {
			return fmt.Errorf("[[class]] %d: %w", i+1, err)
		}
		if names[c.Name] {
			return fmt.Errorf("[[class]] %d: there is already a class named %q", i+1, c.Name)
		}
		names[c.Name] = true
		all += c.Share
		if c.Expect != Issued {
			failing += c.Share
		}
	}
	if all > 1+1e-9 || failing > maxFailingShare {
		return fmt.Errorf("[[class]]: shares add up to at most 1, and to %v for those not expected to be issued", maxFailingShare)
	}
	return nil
}

func (c *Class) check(operators int, load Load) error {
	c.Behavior = cmp.Or(c.Behavior, Honest)
	c.Name = cmp.Or(c.Name, string(c.Behavior))
	c.Hops = cmp.Or(c.Hops, 1)
	switch {
	case !slices.Contains(Behaviors(), c.Behavior):
		return fmt.Errorf("unknown behavior %q; choose from %v", c.Behavior, Behaviors())
	case !slices.Contains([]Outcome{Issued, Rejected, Either}, c.Expect):
		return fmt.Errorf("expect must be %q, %q or %q", Issued, Rejected, Either)
	case !(c.Share > 0 && c.Share <= 1):
		return errors.New("share must be above 0 and at most 1")
	case len(c.To) > 0 && c.ToRandom != 0:
		return errors.New("give to or to_random, not both")
	case c.ToRandom < 0 || c.ToRandom > operators:
		return fmt.Errorf("to_random must be between 1 and %d", operators)
	case c.Hops < 1 || c.Hops > maxHops:
		return fmt.Errorf("hops must be between 1 and %d", maxHops)
	case (c.Behavior == Late || c.Behavior == ShortLived) != (c.After.Duration > 0):
		return fmt.Errorf("%s and %s need a positive after, and no other behavior takes one", Late, ShortLived)
	case c.Names < 0 || c.Names > MaxNames:
		return fmt.Errorf("names must be between 1 and %d", MaxNames)
	case outside(c.Hosts, load.Hosts.Count):
		return fmt.Errorf("hosts must be between 0 and %d", load.Hosts.Count-1)
	}
	return errors.Join(checkMembers(operators, c.To...), c.Latency.check("latency"))
}
