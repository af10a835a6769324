package mirror

import "github.com/lantern-trust/lantern/internal/log/logstore"

// noteAwaited tells the store whether the entries that g lacks are missing, or as good as pruned. They are
// missing while a source that the keeper has named claims them, or more operators than may be lying.
func (f *Follower) noteAwaited(g logstore.Gap) error {
	enough := 1
	if !f.named {
		enough += f.store.Policy().Faults()
	}
	claims, unheard := f.sources.claims(need{number: g.Number, entries: true})
	was := f.store.Awaited(g)
	if is := claims >= enough || was && claims+unheard >= enough; is != was {
		return f.store.SetAwaited(g, is)
	}
	return nil
}

// reviewAwaited follows the sources' claims for each batch of which only the outline is here.
func (f *Follower) reviewAwaited() error {
	for g := range f.store.Gaps() {
		if g.Entries && !g.Outline {
			if err := f.noteAwaited(g); err != nil {
				return err
			}
		}
	}
	return nil
}

// claims counts the sources that say that they have something, and those that have said nothing yet.
func (set *sourceSet) claims(n need) (claims, unheard int) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, s := range set.all {
		if s.tip == nil {
			unheard++
		} else if s.claims(n) {
			claims++
		}
	}
	return claims, unheard
}
