package mirror

// noteClaims tells the store whether the entries that it lacks of a batch may still be had: some source
// claims them, or more have yet to be heard than may be down.
func (f *Follower) noteClaims(batch uint64) {
	claims, unheard := f.sources.claims(batch)
	f.store.SetObtainable(batch, claims > 0 || unheard > f.store.Policy().Faults())
}

// reviewClaims does that for each batch of which only the outline is here.
func (f *Follower) reviewClaims() {
	for g := range f.store.Gaps() {
		if g.Entries && !g.Outline {
			f.noteClaims(g.Number)
		}
	}
}

// claims counts the sources that say that they have the entries of a batch, and those that have said nothing yet.
func (set *sourceSet) claims(batch uint64) (claims, unheard int) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, s := range set.all {
		if s.tip == nil {
			unheard++
		} else if s.claims(need{number: batch, entries: true}) {
			claims++
		}
	}
	return claims, unheard
}
