package policy

import (
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

// Close returns when a batch closes.
func (p *Policy) Close(batch uint64) time.Time {
	return time.Unix(p.Start.Unix()+int64(batch+1)*int64(p.Period/time.Second), 0).UTC()
}

// Opening returns when a batch opens: at the start, or as the one before closes.
func (p *Policy) Opening(batch uint64) time.Time { return p.Close(batch).Add(-p.Period) }

// NotAfter returns the last second in which a batch's entries are valid.
func (p *Policy) NotAfter(batch uint64) time.Time {
	return p.Close(batch + uint64(p.WindowLength)).Add(-time.Second)
}

// OpenBatch returns the first batch that has not closed at the given time.
func (p *Policy) OpenBatch(now time.Time) uint64 {
	return uint64(max(now.Unix()-p.Start.Unix(), 0) / int64(p.Period/time.Second))
}

// BatchOfValidity returns the batch whose entries have this validity in some format, if
// any has. It goes by notAfter, since one batch's close is the next one's opening.
func (p *Policy) BatchOfValidity(notBefore, notAfter time.Time) (batch uint64, ok bool) {
	last := p.OpenBatch(notAfter)
	if last < uint64(p.WindowLength) {
		return 0, false
	}
	batch = last - uint64(p.WindowLength)
	if !notAfter.Equal(p.NotAfter(batch)) || !notBefore.Equal(p.Close(batch)) && !notBefore.Equal(p.Opening(batch)) {
		return 0, false
	}
	return batch, true
}

// Sliced reports whether an entry with this validity is of format 3.
func (p *Policy) Sliced(notBefore, notAfter time.Time) bool {
	batch, ok := p.BatchOfValidity(notBefore, notAfter)
	return ok && notBefore.Equal(p.Opening(batch))
}

// Template returns the template of a batch's entries in formats 1 and 2.
func (p *Policy) Template(batch uint64) *mtc.Template {
	return mtc.NewTemplate(p.CAID, p.Close(batch), p.NotAfter(batch))
}

// SliceTemplate is Template for a batch of format 3, whose entries are valid from its
// opening, and follow the draft in force for it.
func (p *Policy) SliceTemplate(batch uint64) *mtc.Template {
	return p.At(batch).MTCDraft.NewTemplate(p.CAID, p.Opening(batch), p.NotAfter(batch))
}

// NeedsSlices reports whether p asks for what only format 3 has.
func (p *Policy) NeedsSlices() bool { return needsSlices(p.Instant, p.MTCDraft) }

// SlicesOnly is the TallyVersion with which a new consortium that does not need slices says that it begins in
// format 3 all the same. Its rules are those of version 1, and no release of format 1 or 2 runs under it.
const SlicesOnly = 2

// BeganInSlices reports whether the founding policy shows that the log has never had another format than 3.
func (p *Policy) BeganInSlices() bool {
	return p.Founding().NeedsSlices() || p.Founding().TallyVersion == SlicesOnly
}

func needsSlices(instant bool, draft mtc.Draft) bool { return instant || draft != mtc.Draft5 }

// Tick returns the least time between two slices with entries: a second, or a sixteenth
// of a shorter period in whole milliseconds, and at least 100 ms.
func (p *Policy) Tick() time.Duration {
	return min(max(p.Period/16, 100*time.Millisecond), time.Second).Truncate(time.Millisecond)
}

// Lapse returns for how many slices an endorsement counts: a minute's worth of ticks.
func (p *Policy) Lapse() uint64 { return uint64(time.Minute / p.Tick()) }
