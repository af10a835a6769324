package mtctls

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// maxLoaded is how many folders have their certificates in memory. One with both forms of two takes 45 kB.
const maxLoaded = 1000

// lookPause returns the time between two looks at the folders. It is bounded, since one look may have been stalled.
func lookPause(took time.Duration) time.Duration {
	return min(max(100*took, time.Second), 30*time.Second)
}

// Watch serves the certificates in the given directories, and in the folders
// directly within them, and follows their changes until ctx ends. It fails only
// if it cannot list a directory. Thousands of sites are read after it has returned. Meanwhile
// one whose folder has its name is served at once, and the others' clients wait.
//
// It reads every file that ends in .pem, as lantern request and install write them, and those
// that the key "ordinary" of a renewal.toml lists. It pairs each certificate with whichever
// of a folder's keys fits. One from another CA is the site's ordinary certificate.
// One that lantern has set aside as revoked is served only if there is no other, so that
// a challenge that is redirected to HTTPS can still pass. One that it has marked as about to
// be revoked comes before those and expired ones, and after the rest.
//
// The 1,000 folders that were used last stay in memory, and any other is read when a client wants it.
// A folder's fault is passed to report once, by one call at a time, until ctx ends. Its certificates that
// are in memory stay in use while the fault lasts.
func (s *Selector) Watch(ctx context.Context, report func(error), dirs ...string) error {
	for _, dir := range dirs {
		if _, err := os.ReadDir(dir); err != nil {
			return err
		}
	}
	w := &watcher{selector: s, dirs: slices.Clone(dirs), folders: make(map[string]*folder)}
	w.report = func(err error) {
		if ctx.Err() == nil { // A look may outlast it, and the caller may be removing the folders by then.
			report(err)
		}
	}
	w.loaded, _ = lru.New[*folder, []*choice](maxLoaded) // The size is positive.
	first := &start{watcher: w, ended: make(chan struct{})}
	s.mu.Lock()
	s.starts = append(s.starts, first)
	s.mu.Unlock()
	go func() {
		took := w.look()
		first.end()
		for pace.For(ctx, lookPause(took)) {
			took = w.look()
		}
	}()
	select {
	case <-first.ended:
	case <-time.After(startWait):
	}
	return nil
}

// A watcher follows the folders of one call of Watch.
type watcher struct {
	selector *Selector
	dirs     []string
	folders  map[string]*folder // by path; only look uses it
	loaded   *lru.Cache[*folder, []*choice]

	reporting sync.Mutex
	report    func(error)
}

// A visit is what one look found of a folder.
type visit struct {
	*folder
	below []string
	err   error
}

// look takes in the folders that have changed, and returns how long that took.
func (w *watcher) look() time.Duration {
	began := time.Now()
	seen, faulty := make(map[string]bool, len(w.folders)), make(map[string]bool)
	for _, top := range w.visit(w.dirs) {
		faulty[filepath.Clean(top.path)] = top.err != nil && !errors.Is(top.err, fs.ErrNotExist)
		for _, v := range append(w.visit(top.below), top) {
			seen[v.path] = !errors.Is(v.err, fs.ErrNotExist)
		}
	}
	for path, f := range w.folders {
		if !seen[path] && !faulty[filepath.Dir(path)] { // what cannot be listed may still be there
			f.remove()
			delete(w.folders, path)
		}
	}
	w.selector.chooseFirst()
	return time.Since(began)
}

// visit updates some folders, on all cores.
func (w *watcher) visit(paths []string) []visit {
	visits := make([]visit, len(paths))
	for i, path := range paths {
		if w.folders[path] == nil {
			w.folders[path] = &folder{watcher: w, path: path}
		}
		visits[i].folder = w.folders[path]
	}
	shares := slices.Collect(slices.Chunk(visits, 1+len(visits)/runtime.GOMAXPROCS(0)))
	pace.Each(shares, -1, func(_ int, share []visit) {
		for i, v := range share {
			share[i].below, share[i].err = v.update()
		}
	})
	return visits
}

// A folder is the little that is always kept of one.
type folder struct {
	watcher *watcher
	path    string

	mu    sync.Mutex // held while it is read
	stamp uint64     // of the listing that gave names
	names []claim    // by which the selector finds it
	fault string
}

// update takes in any change. It returns the folders within, and why it could not list this one.
func (f *folder) update() (below []string, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := listSite(f.path)
	if errors.Is(l.err, fs.ErrNotExist) || l.err == nil && f.fault == "" && l.stamp == f.stamp {
		return l.below, l.err
	}
	loaded := f.watcher.loaded
	earlier, keep := loaded.Peek(f)
	keep = keep || loaded.Len() < maxLoaded
	var names []claim
	if !keep && f.fault == "" {
		names = l.claims()
	}
	if names == nil {
		choices := f.read(l, earlier)
		if i := slices.IndexFunc(choices, func(c *choice) bool { return c.placeholder }); i >= 0 && len(choices) > 1 && l.stamp != f.stamp {
			f.watcher.tell(fmt.Errorf("%s is self-signed or a staging CA's, so it is passed over: to serve it, name it ordinary.pem", choices[i].file))
		}
		if names = claimsOf(choices); keep {
			loaded.Add(f, choices)
		}
	}
	f.watcher.selector.index(f, f.names, names)
	f.stamp, f.names = l.stamp, names
	return l.below, l.err
}

// choices returns its certificates, from memory if they are there.
func (f *folder) choices() []*choice {
	loaded := f.watcher.loaded
	if choices, ok := loaded.Get(f); ok {
		return choices
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	choices, ok := loaded.Get(f)
	if !ok && f.names != nil {
		if choices = f.read(listSite(f.path), nil); len(choices) > 0 { // A lack of open files is soon over.
			loaded.Add(f, choices)
		}
	}
	return choices
}

// read returns the certificates of a listing. With a fault, it adds the earlier ones.
func (f *folder) read(l *listing, earlier []*choice) []*choice {
	choices, err := l.read()
	for tries := 0; errors.Is(err, fs.ErrNotExist) && tries < 3; tries++ { // A renewal is moving files.
		l = listSite(f.path)
		choices, err = l.read()
	}
	if f.setFault(err); err == nil {
		return choices
	}
	for _, old := range earlier {
		if !slices.ContainsFunc(choices, func(c *choice) bool { return c.Leaf.Equal(old.Leaf) }) {
			kept := *old
			// Only lantern takes a file away because its certificate must not be served.
			kept.lastResort = old.lastResort || !old.ordinary && l.err == nil && !slices.Contains(l.files, old.file)
			choices = append(choices, &kept)
		}
	}
	return choices
}

func (f *folder) setFault(err error) {
	w, before := f.watcher, f.fault
	if f.fault = ""; before != "" {
		w.selector.faulty.Add(-1)
	}
	if err == nil {
		return
	}
	w.selector.faulty.Add(1)
	if f.fault = err.Error(); f.fault != before {
		w.tell(err)
	}
}

func (w *watcher) tell(err error) {
	w.reporting.Lock()
	defer w.reporting.Unlock()
	w.report(err)
}

func (f *folder) remove() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watcher.selector.index(f, f.names, nil)
	f.names = nil
	f.watcher.loaded.Remove(f)
	f.setFault(nil)
}
