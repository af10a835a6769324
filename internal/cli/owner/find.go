package owner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A finder looks for sites' directories, at any depth and through links.
type finder struct {
	seen  map[string]bool // by real path, and whether a site is in or below it
	sites []string
	fail  func(dir string, err error)
}

// findSites returns each site in or below dirs once. It tells fail of each
// directory that it cannot read, and of each of dirs that has no site.
func findSites(dirs []string, fail func(dir string, err error)) []string {
	f := &finder{seen: make(map[string]bool), fail: fail}
	for _, dir := range dirs {
		if !f.search(dir) {
			fail(dir, errors.New("no directory that lantern request made is in it or below it"))
		}
	}
	return f.sites
}

// search reports whether it found a site, or has said why it could not look.
func (f *finder) search(dir string) (found bool) {
	entries, err := os.ReadDir(dir)
	real := dir
	if err == nil {
		real, err = realPath(dir)
	}
	if err != nil {
		f.fail(dir, err)
		return true
	}
	if found, seen := f.seen[real]; seen {
		return found
	}
	isSite := slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return slices.Contains([]string{certificateFile, settingsFile, pendingFile}, e.Name())
	})
	found = isSite
	if isSite {
		f.sites = append(f.sites, dir)
	}
	f.seen[real] = found
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		if strings.HasPrefix(e.Name(), ".") || e.Name() == "lost+found" || isSite && (e.Name() == keptDir || e.Name() == keysDir) || e.Type().IsRegular() {
			continue
		}
		info, err := os.Stat(path)
		if isSite && errors.Is(err, fs.ErrNotExist) { // Elsewhere, a link to nothing may be a site that is not mounted.
			continue
		}
		if err != nil || info.IsDir() {
			found = f.search(path) || found
		}
	}
	f.seen[real] = found
	return found
}
