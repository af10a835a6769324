package operator

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

func TestWhenADoorStepsAside(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	const full = "it is full"
	// A step lasts for a time. Its peers are 2 to 7: "s" serves, "u" is only up, and "-" is not heard.
	type step struct {
		lasts                         time.Duration
		peers, unfit                  string
		recovering, stalled, stopping bool
	}
	well := step{lasts: time.Second, peers: "ssssss"}
	for name, c := range map[string]struct {
		steps          []step
		aside, instead string
	}{
		"well":                         {[]step{well}, "", ""},
		"starting":                     {[]step{{peers: "s-s-uu", recovering: true}}, whyStarting, "24"},
		"stopping, whatever its peers": {[]step{well, {peers: "uuuuus", stopping: true}}, whyStopping, "7"},
		"full for a moment":            {[]step{well, {lasts: notice / 2, peers: "ssssss", unfit: full}}, "", "234567"},
		"full, and five have room":     {[]step{well, {lasts: notice, peers: "sssss-", unfit: full}}, full, "23456"},
		"full, and four have room":     {[]step{well, {lasts: time.Minute, peers: "ssssuu", unfit: full}}, "", "2345"},
		"full, and three have room":    {[]step{well, {lasts: time.Minute, peers: "sssu--", unfit: full}}, "", "234"},
		"full, and liars have room":    {[]step{well, {lasts: time.Minute, peers: "ssuuuu", unfit: full}}, "", ""},
		"the others have filled up":    {[]step{well, {lasts: notice, peers: "ssssss", unfit: full}, {peers: "ssssuu", unfit: full}}, "", "2345"},
		"full again":                   {[]step{{lasts: notice, peers: "ssssss", unfit: full}, well, {peers: "ssssss", unfit: full}}, "", "234567"},
		"without a quorum":             {[]step{well, {lasts: time.Minute, peers: "uu----", unfit: full}}, "", ""},
		"cut off after a death":        {[]step{{peers: "-sssss"}, {lasts: blip, peers: "------", unfit: full}}, whyCutOff, "34567"},
		"cut off with a liar":          {[]step{{peers: "-sssss"}, {lasts: blip, peers: "s-----", unfit: full}}, whyCutOff, "34567"},
		"hearing its peers again":      {[]step{well, {lasts: blip, peers: "------", unfit: full}, {peers: "ss----", unfit: full}}, full, "23"},
		"back with too few":            {[]step{well, {lasts: blip, peers: "------", unfit: full}, {lasts: blip, peers: "ss----", unfit: full}}, "", ""},
		"its slicer opens again":       {[]step{well, {lasts: blip / 2, peers: "------", unfit: full, recovering: true}}, "", "234567"},
		"its slicer is stuck":          {[]step{well, {lasts: blip, peers: "ssssss", stalled: true}}, whyCutOff, "234567"},
	} {
		var (
			rule = asideRule{self: 1}
			got  acme.Service
			now  = time.Now()
		)
		for _, s := range c.steps {
			v := &slicehost.View{Summary: slicer.Summary{Policy: p, Recovering: s.recovering}}
			for i, state := range s.peers {
				v.Peers = append(v.Peers, slicer.Peer{Operator: i + 2, Up: state != '-', Load: message.Load{Serves: state != 'u'}})
			}
			for end := now.Add(s.lasts); !now.After(end); now = now.Add(presencePause) {
				if v.At = now; s.stalled {
					v.At = now.Add(-stall)
				}
				got = rule.look(now, v, s.unfit, s.stopping)
			}
		}
		var instead policy.Set
		for _, digit := range c.instead {
			instead = instead.With(int(digit - '0'))
		}
		if got.Aside != c.aside || got.Instead != instead || (got.Staying.Err() != nil) != (c.aside != "") {
			t.Errorf("%s: it says %q, and names %v", name, got.Aside, got.Instead)
		}
	}
}

// Its peers no longer tell it that they serve.
func TestADoorThatHasLeftStaysAside(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	rule, v := asideRule{self: 8}, &slicehost.View{Summary: slicer.Summary{Policy: p}, At: time.Now()}
	for operator := range p.Members().All() {
		v.Peers = append(v.Peers, slicer.Peer{Operator: operator, Up: true})
	}
	if got := rule.look(v.At, v, "it is leaving", false); got.Aside == "" || got.Unsure || got.Instead != p.Members() || got.Staying.Err() == nil {
		t.Errorf("it says %q, and names %v", got.Aside, got.Instead)
	}
}

func TestOnlyASlicerThatLongTakesNoStepOnASoundDiskIsLeftToTheWatchdog(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	for still, hangs := range map[time.Duration]bool{healthPatience: false, 2 * deadlock: true} {
		if o.standing.Store(&slicehost.View{At: time.Now().Add(-still)}); o.hangs() != hangs {
			t.Errorf("after %v it hangs: %t", still, !hangs)
		}
	}
	o.standing.Store(&slicehost.View{At: time.Now().Add(-2 * deadlock)})
	if o.disk.began.Store(new(time.Now().Add(-deadlock))); o.hangs() {
		t.Error("it is to be killed for a disk that hangs")
	}
}
