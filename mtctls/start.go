package mtctls

import (
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// startWait is how long Watch waits for its first look.
const startWait = 250 * time.Millisecond

// A start is a watcher's first look, before which the selector may lack any name.
type start struct {
	*watcher
	ended chan struct{}
}

func (st *start) end() {
	s := st.selector
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starts = without(s.starts, func(other *start) bool { return other == st })
	close(st.ended)
}

// guess returns a name's certificates from the folders that are named after it.
func (st *start) guess(name string) (choices []*choice) {
	name = plainName(name)
	bare := strings.TrimPrefix(name, "www.")
	if !filepath.IsLocal(bare) || bare != filepath.Base(bare) || bare[0] == '.' { // A stranger chose it.
		return nil
	}
	for _, dir := range st.dirs {
		for _, base := range slices.Compact([]string{name, bare}) {
			found, _ := listSite(filepath.Join(dir, base)).read() // The look reports any fault.
			choices = append(choices, slices.DeleteFunc(found, func(c *choice) bool { return !c.has(name) })...)
		}
	}
	slices.SortStableFunc(choices, newestFirst)
	return choices
}

// early reports whether a guess during a start is enough. If not, it returns once all have ended.
func (s *Selector) early(name string, enough func([]*choice) bool) bool {
	s.mu.RLock()
	starts := s.starts
	s.mu.RUnlock()
	for _, st := range starts {
		if enough(st.guess(name)) {
			return true
		}
		<-st.ended
	}
	return false
}
