package mirror

import "github.com/lantern-trust/lantern/internal/log/logstore"

// maxHops is through how many mirrors a claim is passed on. Mirrors that follow
// each other count up to it once no source has the entries, and then stop waiting.
const maxHops = 64

// noteAwaited tells the store whether the entries that g lacks are missing, or as good as pruned. They are
// missing while a source that the keeper has named claims or awaits them, or more operators claim them than may be lying.
func (f *Follower) noteAwaited(g logstore.Gap) error {
	enough := 1
	if !f.named {
		enough += f.store.Policy().Faults()
	}
	var hops uint8
	claims, unheard, nearest := f.sources.claims(g.Number)
	switch {
	case claims >= enough, f.store.Awaited(g) && claims+unheard >= enough:
		hops = 1
	case f.named && nearest < maxHops:
		hops = nearest + 1
	}
	return f.store.SetAwaited(g, hops, claims > 0)
}

// reviewAwaited follows the sources' claims for each batch of which only the outline is here.
func (f *Follower) reviewAwaited() {
	for g := range f.store.Gaps() {
		if g.Entries && !g.Outline {
			if err := f.noteAwaited(g); err != nil {
				f.cannotStore("the mark of a missing batch", err)
				return
			}
		}
	}
}

// claims counts the sources that say that they have the entries of a batch, and those that have said
// nothing yet. It also returns the fewest hops from which any awaits them, or else maxHops.
func (set *sourceSet) claims(batch uint64) (claims, unheard int, nearest uint8) {
	set.mu.Lock()
	defer set.mu.Unlock()
	nearest = maxHops
	for _, s := range set.all {
		if s.tip == nil {
			unheard++
			continue
		}
		if s.claims(need{number: batch, entries: true}) {
			claims++
		}
		for _, a := range s.tip.Awaited {
			if a.From <= batch {
				nearest = min(nearest, a.Hops)
			}
		}
	}
	return claims, unheard, nearest
}
