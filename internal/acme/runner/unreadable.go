package runner

// Unreadable reports whether no account can be looked up, so that every yes has to wait.
// It waits for no lock and no disk.
func (a *Accounts) Unreadable() bool {
	return a.store.Load() == nil || !a.trusted.Load() && (a.failing.Load() || a.silent.Load() != 0)
}
