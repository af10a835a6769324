package line

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// A bench is a line whose places are named "source/account". Accounts that begin with "big" have a weight of four.
type bench struct {
	*Line[struct{}]
	now   time.Time
	unfit []Standing
}

func (b *bench) fits(s Standing) bool { return !slices.Contains(b.unfit, s) }

func newBench(size int) *bench {
	return &bench{now: time.Unix(1e9, 0), Line: New[struct{}](size, NewRecord(1<<16), func(o Owner) Weights {
		if strings.HasPrefix(o.Account, "big") {
			return Weights{Account: 4}
		}
		return Weights{Source: 1, Account: 1}
	})}
}

func owner(name string) Owner {
	source, account, _ := strings.Cut(name, "/")
	return Owner{source, account}
}

func (b *bench) join(name string, names, count int) (last, dropped *Place[struct{}]) {
	for range count {
		last = &Place[struct{}]{Owner: owner(name), Names: names}
		copy(last.Ticket[:], fmt.Sprint(b.flows.serial, name))
		dropped = b.Join(b.now, last)
	}
	return last, dropped
}

// take counts some turns by account.
func (b *bench) take(turns int) map[string]int {
	counts := map[string]int{}
	for range turns {
		if p := b.Next(b.now, b.fits); p != nil {
			counts[p.Account]++
		}
	}
	return counts
}

func wantShares(t *testing.T, got, want map[string]int) {
	t.Helper()
	for account, turns := range want {
		if got[account] < turns-2 || got[account] > turns+2 {
			t.Fatalf("the turns went %v, want %v", got, want)
		}
	}
}

func TestSourcesAndThenAccountsTakeTurns(t *testing.T) {
	b := newBench(1e4)
	for _, name := range []string{"x/a", "x/b", "y/c", "x/big"} {
		b.join(name, 1, 1000)
	}
	b.join("z/long", 10, 1000)
	wantShares(t, b.take(610), map[string]int{"a": 50, "b": 50, "c": 100, "big": 400, "long": 10})
}

func TestOwnersThatPassGetMostTurns(t *testing.T) {
	b := newBench(1e4)
	b.record.Note(owner("x/good"), true)
	b.record.Note(owner("x/bad"), false)
	for _, name := range []string{"x/bad", "x/new", "x/good"} {
		b.join(name, 1, 1000)
	}
	wantShares(t, b.take(370), map[string]int{"good": 320, "new": 40, "bad": 10})
}

func TestNewcomersGetMoreTurnsWhileTheyPass(t *testing.T) {
	b := newBench(1e4)
	b.record.Note(owner("x/big"), true)
	b.join("x/big", 1, 5000)
	for _, c := range []struct{ passOf10, turns int }{{7, 96}, {2, 16}, {0, 4}} {
		for i := range 10 * newcomers {
			b.record.Note(Owner{Account: fmt.Sprint(c, i)}, i%10 < c.passOf10)
		}
		b.join("y/new", 1, 1000)
		b.take(40)
		wantShares(t, b.take(5*(32+c.turns)), map[string]int{"big": 5 * 32, "new": 5 * c.turns})
	}
}

func TestStandingWithNoSocketsGetsOnlyItsShare(t *testing.T) {
	b := newBench(1e4)
	b.unfit = []Standing{Unknown, Failed}
	b.record.Note(owner("x/good"), true)
	b.join("y/new", 1, 1000)
	if got := b.take(10); len(got) > 0 {
		t.Errorf("with nobody that fits, the turns went %v", got)
	}
	b.join("x/good", 1, 80)
	wantShares(t, b.take(1000), map[string]int{"good": 80, "new": 10})
}

func TestPlacesOfAnAccountThatFailsLoseTheirStanding(t *testing.T) {
	b := newBench(1e4)
	b.join("x/junk", 1, 1000)
	b.join("y/new", 1, 1000)
	b.record.Note(owner("x/junk"), false)
	wantShares(t, b.take(100), map[string]int{"new": 80, "junk": 20})
}

// A front door lets in what fits each second, of which a quarter keeps its socket for 30 s.
func TestSilentJunkStopsAtItsMark(t *testing.T) {
	for _, standing := range []Standing{Unknown, Failed} {
		var started []int
		lately := func(seconds int) (names int) {
			for _, n := range started[max(len(started)-seconds, 0):] {
				names += n
			}
			return names
		}
		s, mark, used := Sockets{All: 8000}, 1000*marks[standing], 0
		for range 300 {
			started = append(started, min(s.Fit(s.Wanted/7, 7)[standing], lately(5)+480))
			s.Wanted, s.Started, used = lately(30)/4, lately(5), used+s.Wanted
			if s.Wanted > mark || s.Fit(s.Wanted/7, 7)[Passed] < 2000 {
				t.Fatalf("standing %d, after %d s: %+v leaves %v", standing, len(started), s, s.Fit(s.Wanted/7, 7))
			}
		}
		if used/300 < mark*8/10 {
			t.Errorf("standing %d used %d of its %d sockets", standing, used/300, mark)
		}
	}
}

func TestFloodOfFreshAccountsDelaysFewOthers(t *testing.T) {
	b := newBench(1e5)
	for i := range 10_000 {
		b.join(fmt.Sprintf("flood%d/%d", i%3, i), 1, 1)
	}
	b.take(100)
	b.record.Note(owner("/regular"), true)
	b.join("flood0/regular", 1, 1)
	if wait := b.Expect(b.now, owner("home/newcomer")); wait > time.Second/10 {
		t.Errorf("a newcomer is told to expect %v", wait)
	}
	if wait := b.Expect(b.now, owner("flood0/another")); wait < 90*time.Second || wait > 100*time.Second {
		t.Errorf("one more of the flood is told to expect %v, with 9,900 ahead and 100 turns a second", wait)
	}
	b.join("home/newcomer", 1, 1)
	if got := b.take(8); got["regular"] != 1 || got["newcomer"] != 1 {
		t.Errorf("the next turns went %v", got)
	}
}

func TestPlaceKeepsItsSeniorityWhileAway(t *testing.T) {
	b := newBench(1e4)
	senior, _ := b.join("s/senior", 1, 1)
	forgetful, _ := b.join("f/forgetful", 1, 1)
	b.Away(b.now, senior)
	b.Away(b.now, forgetful)
	for i := range 100 {
		b.join(fmt.Sprintf("%d/junior", i), 1, 1)
	}
	if got := b.take(50); got["junior"] != 50 {
		t.Fatalf("the turns went %v", got)
	}
	b.now = b.now.Add(grace)
	b.Sweep(b.now)
	b.Back(b.now, b.Find(senior.Ticket))
	b.Sweep(b.now.Add(grace))
	if got := b.take(1); got["senior"] != 1 || b.Find(forgetful.Ticket) != nil || b.Len() != 50 {
		t.Errorf("the turn went %v, and %d places are left", got, b.Len())
	}
}

func TestAbsenceSavesUpOneTurn(t *testing.T) {
	b := newBench(1e4)
	var places []*Place[struct{}]
	for range 100 {
		p, _ := b.join("x/absent", 1, 1)
		b.Away(b.now, p)
		places = append(places, p)
	}
	b.join("y/present", 1, 1000)
	b.take(500)
	for _, p := range places {
		b.Back(b.now, p)
	}
	wantShares(t, b.take(100), map[string]int{"absent": 50, "present": 50})
}

func TestFullLineDropsFromTheFurthestOverItsWeight(t *testing.T) {
	b := newBench(100)
	b.join("x/big", 1, 70)
	newest, _ := b.join("y/greedy", 1, 30)
	if p, dropped := b.join("y/greedy", 1, 1); dropped != p || b.Admits(p.Owner) {
		t.Error("the greedy one gets a place in a full line")
	}
	if _, dropped := b.join("z/modest", 1, 1); dropped != newest || b.Len() != 100 || b.Find(newest.Ticket) != nil {
		t.Errorf("for a modest one it drops %+v", dropped)
	}
}

func TestStandingFollowsTheLastRequests(t *testing.T) {
	r, o := NewRecord(1<<16), owner("x/a")
	for i, step := range []struct {
		passed bool
		want   Standing
	}{{false, Failed}, {true, Passed}, {false, Passed}, {false, Passed}, {false, Failed}} {
		if r.Note(o, step.passed); r.Standing(o) != step.want {
			t.Errorf("step %d: the standing is %d, want %d", i, r.Standing(o), step.want)
		}
	}
	r.Note(o, true)
	for i := range 1 << 18 {
		r.Note(Owner{"x", fmt.Sprint(i)}, false)
	}
	if r.Standing(o) != Passed || r.Standing(owner("x/new")) != Failed || r.Standing(owner("y/new")) != Unknown {
		t.Error("a flood of failures must mark its source's new accounts, and nobody else")
	}
}

// The line is checked against a plain list of its places, and must end with nothing kept.
func TestLineAtRandom(t *testing.T) {
	random, b := rand.New(rand.NewPCG(1, 1)), newBench(50)
	var all []*Place[struct{}]
	calling := map[*Place[struct{}]]bool{}
	for range 50_000 {
		name := fmt.Sprintf("%d/%d", random.IntN(4), random.IntN(8))
		switch step := random.IntN(8); {
		case step < 3 || len(all) == 0:
			p, _ := b.join(name, 1+random.IntN(3), 1)
			all, calling[p] = append(all, p), true
		case step == 3:
			p := b.Next(b.now, b.fits)
			if anyone := slices.ContainsFunc(all, func(p *Place[struct{}]) bool { return calling[p] }); anyone != (p != nil) || anyone && !calling[p] {
				t.Fatalf("the turn went to %+v", p)
			}
			if p != nil && random.IntN(2) == 0 {
				b.Restore(b.now, p)
			}
		case step == 4:
			b.record.Note(owner(name), random.IntN(3) == 0)
		default:
			p := all[random.IntN(len(all))]
			if calling[p] = !calling[p]; calling[p] {
				b.Back(b.now, p)
			} else {
				b.Away(b.now, p)
			}
		}
		all = slices.DeleteFunc(all, func(p *Place[struct{}]) bool { return !p.Waiting() })
		if len(all) != b.Len() || len(all) > 50 {
			t.Fatalf("the line has %d places, and %d are waiting", b.Len(), len(all))
		}
	}
	for _, p := range all {
		b.Leave(p)
	}
	if len(b.flows.byKey)+len(b.tickets)+len(b.flows.root.all) != 0 {
		t.Error("an empty line keeps something")
	}
}

func TestFloor(t *testing.T) {
	for v, want := range map[Validator]int{{Sound: true, Sockets: 10_000}: 480, {Sound: true, Sockets: 20}: 20, {Sound: true}: 16, {Sockets: 10_000}: 16} {
		if got := v.Floor(); got != want {
			t.Errorf("%+v: got %d", v, got)
		}
	}
	if room := (Validator{Sockets: 10_000}).Room(0, 5000); room != 16 {
		t.Errorf("an operator that is not sound has room for %d", room)
	}
}

func TestRecentForgets(t *testing.T) {
	r, now := Recent{Span: 16 * time.Second}, time.Unix(1e9, 0)
	for range 100 {
		now = now.Add(time.Second)
		r.Add(now, 1)
	}
	if all, half := r.Sum(now), r.Sum(now.Add(8*time.Second)); all != 16 || half != 8 || r.Sum(now.Add(-time.Hour)) != 0 {
		t.Errorf("it counts %d, and half a span later %d", all, half)
	}
}

// New ACME orders are held while the expected wait is long, so nothing would give the line a pace again.
func TestOwnersWhoHaveLeftAreNoWaitForANewcomer(t *testing.T) {
	b := newBench(1e4)
	for i := range 20 {
		p, _ := b.join(fmt.Sprintf("%d/gone", i), 1, 1)
		b.Away(b.now, p)
	}
	b.now = b.now.Add(grace / 2)
	if b.Expect(b.now, owner("home/newcomer")) == 0 {
		t.Error("a line that has had no room is no wait")
	}
	if p := b.Next(b.now, func(Standing) bool { return true }); p != nil {
		t.Fatal("an owner who is away has a turn")
	}
	if wait := b.Expect(b.now.Add(time.Second/10), owner("home/newcomer")); wait > time.Second/5 {
		t.Errorf("a turn has just gone spare, and a newcomer is told to expect %v", wait)
	}
}

func TestRanksShareAQueueByTheirWeights(t *testing.T) {
	var q Queue[string]
	for range 1000 {
		for _, r := range []Rank{{"new", 1}, {"poll", 24}, {"finalize", 96}} {
			q.Join(&Place[string]{Names: 1, Value: r.Name}, r, false, false)
		}
	}
	got := map[string]int{}
	for range 1210 {
		got[q.Next().Value]++
	}
	wantShares(t, got, map[string]int{"new": 10, "poll": 240, "finalize": 960})
}
