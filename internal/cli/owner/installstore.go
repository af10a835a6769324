package owner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/userfile"
)

const (
	// removedDir has the sites that have left their store. Neither renewals nor servers look in it.
	removedDir = ".removed"
	// storePause is the time between two looks at a store that is followed.
	storePause = 5 * time.Second
	// retryPause is the least time between two visits to a site that has failed, or lacks its compact form.
	retryPause = time.Minute
)

// A StoreInstallation keeps a folder of installed sites in step with all that an ACME client has.
type StoreInstallation struct {
	Options
	Store  string // the client's folder, or Traefik's file
	Dir    string // the folder of sites
	Reload string // as in a Renewal
	Follow bool   // goes on until ctx ends
	Report func(Result)
}

// A storeInstaller is a StoreInstallation under way.
type storeInstaller struct {
	StoreInstallation
	*printer
	store *clientStore
	sites map[string]*storeSite // by directory
}

// A storeSite is a site whose certificate comes from the store.
type storeSite struct {
	*settings
	index uint64    // of the certificate that the store last offered it
	due   time.Time // its next visit
}

// InstallStore installs each site of a store, and then treats them as [Renew] does.
func InstallStore(ctx context.Context, job StoreInstallation) (err error) {
	i := &storeInstaller{StoreInstallation: job, printer: newPrinter(job.Progress), store: &clientStore{policy: job.Policy}, sites: map[string]*storeSite{}}
	if i.store.path, err = filepath.Abs(job.Store); err != nil {
		return err
	}
	if _, err := os.Stat(job.Store); err != nil {
		return err
	}
	if dir, err := filepath.Abs(job.Dir); err != nil || i.isInStore(dir) {
		return errors.Join(fmt.Errorf("--out %s is inside the store: give it a folder of its own", job.Dir), err)
	}
	if err := os.MkdirAll(job.Dir, 0o755); err != nil {
		return err
	}
	if err := i.findSites(); err != nil {
		return err
	}
	for unsettled := true; ; {
		changed, err := i.store.read()
		if changed || unsettled {
			err = errors.Join(err, i.arrange(err == nil))
		}
		unsettled = err != nil
		if err = errors.Join(err, i.visitDue(ctx)); !job.Follow {
			return err
		} else if err != nil {
			i.once("Warning: %v", err)
		}
		if !pace.For(ctx, storePause) {
			return nil
		}
	}
}

func (i *storeInstaller) isInStore(path string) bool {
	return path == i.store.path || strings.HasPrefix(path, i.store.path+string(filepath.Separator))
}

// findSites finds those that an earlier run, or a single install, has made from the store.
func (i *storeInstaller) findSites() error {
	entries, err := os.ReadDir(i.Dir)
	for _, entry := range entries {
		dir := filepath.Join(i.Dir, entry.Name())
		if set := i.settingsIn(dir); set != nil {
			i.sites[dir] = &storeSite{settings: set}
		}
	}
	return err
}

// settingsIn returns nil unless a directory is a site of the store's.
func (i *storeInstaller) settingsIn(dir string) *settings {
	if set, err := userfile.Load(filepath.Join(dir, settingsFile), parseSettings); err == nil && i.isInStore(set.Certificate) {
		return set
	}
	return nil
}

// arrange gives each of the store's certificates a site. If all of the store could be read, it also removes the sites that have left.
func (i *storeInstaller) arrange(whole bool) (failures error) {
	offers := i.store.offers()
	if len(offers) == 0 { // A volume that is not mounted must not take every site down.
		return fmt.Errorf("%s has no certificate of CA %v", i.Store, i.Policy.CAID)
	}
	unclaimed, byNames := maps.Clone(i.sites), map[string]string{}
	for dir, site := range i.sites {
		byNames[strings.Join(site.Names, " ")] = dir
	}
	dirs := make([]string, len(offers))
	for n, o := range offers {
		dirs[n] = byNames[strings.Join(o.Names, " ")]
		delete(unclaimed, dirs[n])
	}
	formerly := map[string]string{} // A site whose names have changed keeps the certificates that browsers know.
	for dir, site := range unclaimed {
		for _, name := range site.Names {
			formerly[name] = dir
		}
	}
	for n, o := range offers {
		for _, name := range o.Names {
			if dirs[n] == "" && unclaimed[formerly[name]] != nil {
				dirs[n] = formerly[name]
				delete(unclaimed, dirs[n])
			}
		}
		if dirs[n] != "" || i.localTime().Before(o.NotAfter) {
			failures = errors.Join(failures, i.place(o, dirs[n]))
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(unclaimed)) {
		// A file that is there and has no certificate may be half written.
		if f := i.store.files[unclaimed[dir].Certificate]; whole && (f == nil || len(f.certificates) > 0) {
			failures = errors.Join(failures, i.remove(dir))
		}
	}
	return failures
}

// place points a site at an offer's files. With no directory, it makes one.
func (i *storeInstaller) place(o offer, dir string) error {
	wanted := settings{Names: slices.Clone(o.Names), Certificate: o.certificate, Key: o.key}
	if o.key == "" {
		return fmt.Errorf("%s: its private key is not in the store", o.certificate)
	} else if err := wanted.check(); err != nil {
		return fmt.Errorf("%s: %w", o.certificate, err)
	}
	site := i.sites[dir]
	if site == nil || site.Certificate != wanted.Certificate || site.Key != wanted.Key || !slices.Equal(site.Names, wanted.Names) {
		var err error
		if dir, err = i.save(&wanted, dir); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
		site = &storeSite{settings: &wanted}
		i.sites[dir] = site
	}
	if site.index != o.Index {
		site.index, site.due = o.Index, time.Time{}
	}
	return nil
}

// save writes a site's settings, and keeps what its owner has added to them.
func (i *storeInstaller) save(wanted *settings, dir string) (_ string, err error) {
	if dir == "" {
		if dir, err = i.newDir(wanted.Names[0]); err != nil {
			return dir, err
		}
	}
	f, err := openFolder(dir)
	if err != nil {
		return dir, err
	}
	defer f.Close()
	old, err := load(f, settingsFile, parseSettings)
	if err != nil {
		return dir, err
	} else if old != nil {
		wanted.Reload, wanted.Ordinary = old.Reload, old.Ordinary
	}
	text, err := wanted.marshal()
	if err != nil {
		return dir, err
	}
	return dir, f.write(settingsFile, text)
}

// newDir returns a directory that is no site's, or brings back that of a site which was removed. One that has only
// an ordinary certificate will do.
func (i *storeInstaller) newDir(name string) (string, error) {
	base := dirFor("", name)
	for n := 2; ; n++ {
		dir := filepath.Join(i.Dir, base)
		f := &folder{dir: dir}
		switch former := filepath.Join(i.Dir, removedDir, base); {
		case !f.has("") && i.settingsIn(former) != nil:
			return dir, os.Rename(former, dir)
		case !f.has(settingsFile) && !f.has(pendingFile) && !f.has(keptDir):
			return dir, os.MkdirAll(dir, 0o755)
		}
		base = fmt.Sprintf("%s-%d", dirFor("", name), n)
	}
}

// remove moves a site out of sight, and deletes nothing.
func (i *storeInstaller) remove(dir string) error {
	to := filepath.Join(i.Dir, removedDir, filepath.Base(dir))
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	if _, err := os.Lstat(to); err == nil {
		to += i.localTime().UTC().Format("-20060102T150405")
	}
	if err := os.Rename(dir, to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	delete(i.sites, dir)
	i.printf("%s has left the store, and is now %s.", dir, to)
	return nil
}

// visitDue takes in the certificates that are new. It looks at every other site once after each close.
func (i *storeInstaller) visitDue(ctx context.Context) error {
	now, renewal := i.localTime(), Renewal{Options: i.Options, Reload: i.Reload, noWait: i.Follow}
	for dir, site := range i.sites {
		if !now.Before(site.due) {
			renewal.Dirs = append(renewal.Dirs, dir)
		}
	}
	if slices.Sort(renewal.Dirs); renewal.Dirs == nil {
		return nil
	}
	open, pause := i.Policy.OpenBatch(now), min(retryPause, i.Policy.Period/2)
	renewal.Report = func(result Result) {
		site := i.sites[result.Dir]
		if i.Report(result); site == nil {
			return
		}
		site.due = i.Policy.Close(open).Add(pause / 4)
		newest := (&folder{dir: result.Dir}).certificateIn(certificateFile)
		if result.State == Busy || newest == nil || newest.Index != site.index || newest.compact == nil && newest.NotBefore.Before(i.Policy.Opening(open)) {
			site.due = now.Add(pause)
		}
	}
	return Renew(ctx, renewal)
}
