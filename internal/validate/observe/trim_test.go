package observe

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
)

func noise(size int) (text string) {
	for len(text) < size {
		text += rand.Text()
	}
	return text[:size]
}

// padded returns an observation that is as long as a site can make it.
func padded(name string, text func(size int) string) *Observation {
	o := &Observation{Name: name}
	for i := range 21 {
		o.Records = append(o.Records, text(512>>(i%6)))
	}
	for i := range 176 {
		addr := netip.AddrFrom4([4]byte{192, 0, 2, byte(i)})
		o.Addresses = append(o.Addresses, addr)
		o.Hops = append(o.Hops, challenge.Hop{Address: netip.AddrPortFrom(addr, 80), URL: text(200), Error: text(100)})
	}
	o.Hops[175].Error, o.Hops[175].Status = "", 200
	return o
}

func TestASiteCannotMakeALineLong(t *testing.T) {
	o := padded("a.test", func(size int) string { return strings.Repeat("<", size/6) })
	whole := o.appendLine(nil)
	for _, room := range []int{briefRoom, passRoom, noteRoom} {
		cut := o.within(room)
		if line := cut.appendLine(nil); len(line) > room*3/2+200 {
			t.Errorf("with room for %d bytes, a line has %d", room, len(line))
		}
		if last := cut.Hops[len(cut.Hops)-1]; last.Address != o.Hops[175].Address || last.Status != 200 || !slices.Contains(cut.Records, o.Records[20]) && room > briefRoom {
			t.Errorf("with room for %d bytes, the answer is lost: %+v", room, cut)
		}
		if gone := 21 + 2*176 - len(cut.Records) - len(cut.Hops) - len(cut.Addresses); cut.Omitted < gone {
			t.Errorf("%d are gone, and %d counted", gone, cut.Omitted)
		}
	}
	if !bytes.Equal(o.appendLine(nil), whole) {
		t.Error("the caller's observation was changed")
	}
}

type fixedYes []*Observation

func (y fixedYes) Evidence() (uint64, []*Observation) { return now, y }
func (fixedYes) Kept()                                {}

func domainOf(name string) uint64 {
	_, domain, _ := strings.Cut(name, ".")
	return uint64(crc32.ChecksumIEEE([]byte(domain)))
}

func TestPaddedEvidenceIsBriefForItsOwnDomainOnly(t *testing.T) {
	w := open(t, t.TempDir(), 1<<20)
	round := func(names int, domain func(i int) string) (perName int64) {
		var y fixedYes
		for i := range names {
			y = append(y, padded(fmt.Sprint(i, ".", domain(i)), noise))
		}
		before, _ := w.Usage()
		w.Keep(y)
		w.writeEvidence()
		after, _ := w.Usage()
		return (after - before) / int64(names)
	}
	one, many := func(int) string { return "padder.test" }, func(i int) string { return fmt.Sprint("site", i, ".test") }
	if size := round(300, one); size < 4*usualLine || size > passRoom {
		t.Errorf("at first a name takes %d bytes", size)
	}
	batch := w.files.padding[now]
	batch.excess = freeExcess + 1<<20 // as after many such rounds
	if size := round(300, one); size > ration.EvidenceSize || batch.excess != freeExcess+1<<20 {
		t.Errorf("past the free excess a name takes %d bytes, and the excess is %d", size, batch.excess)
	}
	if size := round(300, many); size < 4*usualLine {
		t.Errorf("other domains' lines are cut to %d bytes", size)
	}
	batch.excess = maxExcess + 1
	if size := round(300, many); size > ration.EvidenceSize {
		t.Errorf("past the most, a name takes %d bytes", size)
	}
	if w.files.padding[now+1] != nil {
		t.Error("the next batch has less room too")
	}
}

func TestNoLineHidesLaterOnes(t *testing.T) {
	encoder := open(t, t.TempDir(), 0).files.encoder
	long := func(size int) string { return `{"name":"a.test","detail":"` + strings.Repeat("a", size) + `"}` }
	for _, test := range []struct {
		line  string
		found int
	}{{long(200 << 10), 2}, {long(2 * maxLineSize), 1}, {`{"name":"a.test",`, 1}} {
		file := encoder.EncodeAll([]byte(test.line+"\n"+long(1)+"\n"), nil)
		if found, err := scan(bytes.NewReader(file), containing([]byte(`"name":"a.test"`))); len(found) != test.found || (err == nil) != (test.found == 2) {
			t.Errorf("after a line of %d bytes: found %d, %v", len(test.line), len(found), err)
		}
	}
}

// At the highest rates, an ordinary line takes 20 to 50 bytes more than the usual.
func TestOrdinaryEvidenceStaysWholeInALargeBatch(t *testing.T) {
	var p padding
	o := &Observation{Name: "a.test", Records: []string{noise(2 * briefRoom)}}
	for range 500_000 {
		_, due := p.fit(o, domainOf)
		p.add(usualLine + len(o.Name) + 50 - due)
	}
	if kept, _ := p.fit(o, domainOf); kept.Omitted > 0 {
		t.Error("a record is left out")
	}
}
