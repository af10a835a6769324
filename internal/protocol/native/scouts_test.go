package native

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

// scouted returns a bench whose request has three scouts, of which it is not one itself.
func scouted(t *testing.T) (_ *bench, scouts []int) {
	b := newBench(t)
	for n := 0; !b.spared(b.a.ID).Has(1); n++ {
		b.a = ask(n)
	}
	b.Scout(b.a.ID, b.a.Request, time.Minute)
	_, asked := sent[Ask](b)
	if asked.Len() != 3 {
		t.Fatalf("it asks %v", asked)
	}
	return b, slices.Collect(asked.All())
}

func TestOnlyScoutsWaitForASilentSite(t *testing.T) {
	b, scouts := scouted(t)
	b.wait(30 * time.Second)
	b.say(notYet, scouts...)
	b.wait(2 * time.Minute)
	if _, asked := sent[Ask](b); !slices.Equal(slices.Collect(asked.All()), scouts) || b.Begun(b.a.ID) {
		t.Errorf("it asks %v, where the scouts are %v", asked, scouts)
	}
	b.say(finalNo, scouts...)
	b.want("after three noes", Failing, Rejected)
}

func TestTheOthersFollowUnlessScoutsSettleARequest(t *testing.T) {
	for name, happens := range map[string]func(*bench, []int){
		"two lie, and one passes": func(b *bench, s []int) { b.say(finalNo, s[:2]...); b.say(yes, s[2]) },
		"a retry passes":          func(b *bench, s []int) { b.say(notYet, s...); b.say(yes, s[0]) },
		"one cannot tell":         func(b *bench, s []int) { b.say(request.Verdict{Problem: request.ServerInternal}, s[0]) },
		"one goes down":           func(b *bench, s []int) { b.Able &^= only(s[0]); b.wait(2 * time.Second) },
		"one never answers":       func(b *bench, s []int) { b.say(notYet, s[:2]...); b.wait(time.Minute + maxAskGap) },
	} {
		b, scouts := scouted(t)
		happens(b, scouts)
		others := consortium.Members() &^ only(1)
		for _, scout := range scouts {
			others &^= only(scout)
		}
		if _, asked := sent[Ask](b); others&^asked != 0 || !b.Begun(b.a.ID) {
			t.Errorf("if %s, it asks only %v", name, asked)
		}
	}
}
