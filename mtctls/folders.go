package mtctls

import (
	"bytes"
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	// asideSuffix ends the name of a revoked certificate's file.
	asideSuffix = ".pem.aside"
	// leavingSuffix ends that of an empty file beside a certificate that is about to be revoked.
	leavingSuffix = ".leaving"
)

// lookPause returns the time between two looks at the folders. It is bounded, since one look may have been stalled.
func lookPause(took time.Duration) time.Duration {
	return min(max(100*took, time.Second), 30*time.Second)
}

// Watch serves the certificates in the given directories, and in the folders
// directly within them, and follows their changes until ctx ends. It returns
// after the first reading, and fails only if it cannot list a directory.
//
// It reads every file that ends in .pem, as lantern request and install write
// them, and pairs each Lantern certificate with whichever key in its folder fits.
// While a folder has a fault, which is passed to report once, its earlier
// certificates stay in use too. One that lantern has set aside as revoked is served only
// if there is no other, so that a challenge that is redirected to HTTPS can still pass. One that
// it has marked as about to be revoked comes before those and expired ones, and after the rest.
func (s *Selector) Watch(ctx context.Context, report func(error), dirs ...string) error {
	for _, dir := range dirs {
		if _, err := os.ReadDir(dir); err != nil {
			return err
		}
	}
	w := &watcher{selector: s, dirs: slices.Clone(dirs), report: report, folders: make(map[string]*folder)}
	took := w.look()
	go func() {
		for pace.For(ctx, lookPause(took)) {
			took = w.look()
		}
	}()
	return nil
}

// A watcher belongs to one goroutine at a time.
type watcher struct {
	selector *Selector
	dirs     []string
	report   func(error)
	folders  map[string]*folder // by path
}

// A folder is what was last read of one.
type folder struct {
	files   []file
	choices []*choice
	fault   string
}

// look reads the folders that have changed, and returns how long it took to find them.
func (w *watcher) look() (took time.Duration) {
	seen, faulty := make(map[string]bool), make(map[string]bool)
	visit := func(path string) []string {
		start := time.Now()
		files, below, err := listSite(path)
		took += time.Since(start)
		if !errors.Is(err, fs.ErrNotExist) {
			seen[path] = true
			w.update(path, files, err)
			faulty[filepath.Clean(path)] = err != nil
		}
		return below
	}
	for _, dir := range w.dirs {
		for _, path := range visit(dir) {
			visit(path)
		}
	}
	for path, f := range w.folders {
		if !seen[path] && !faulty[filepath.Dir(path)] { // what cannot be listed may still be there
			w.selector.replace(f.choices, nil)
			delete(w.folders, path)
		}
	}
	return took
}

// A file is a PEM file as it was listed.
type file struct {
	path string
	fs.FileInfo
}

func (f file) unchanged(now file) bool {
	return f.path == now.path && os.SameFile(f.FileInfo, now.FileInfo) && f.Size() == now.Size() && f.ModTime().Equal(now.ModTime())
}

// listSite is list, except in a folder where lantern request keeps every live
// certificate in certs. The files beside that are copies, and perhaps the key.
func listSite(path string) (files []file, folders []string, err error) {
	certs := filepath.Join(path, "certs")
	if files, _, err = list(certs); len(files) == 0 && !hasRevoked(certs) {
		return list(path)
	}
	key := filepath.Join(path, "key.pem")
	if info, err := os.Stat(key); err == nil {
		files = append(files, file{key, info})
	}
	return files, nil, err
}

func hasRevoked(certs string) bool {
	marks, _ := fs.Glob(os.DirFS(certs), "*.revoked") // The pattern is sound.
	return len(marks) > 0
}

// list returns a folder's PEM files and their marks, and its folders. It follows symbolic links.
func list(dir string) (files []file, folders []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		path, isPEM := filepath.Join(dir, e.Name()), strings.HasSuffix(e.Name(), ".pem") || strings.HasSuffix(e.Name(), asideSuffix)
		wanted := isPEM || strings.HasSuffix(e.Name(), leavingSuffix)
		if strings.HasPrefix(e.Name(), ".") || e.Type().IsRegular() && !wanted {
			continue
		}
		info, unreadable := os.Stat(path)
		switch {
		case errors.Is(unreadable, fs.ErrNotExist): // it has just gone, or is a link to nothing
		case unreadable != nil:
			err = errors.Join(err, unreadable)
		case info.IsDir():
			folders = append(folders, path)
		case wanted && info.Mode().IsRegular():
			files = append(files, file{path, info})
		}
	}
	return files, folders, err
}

func (w *watcher) update(path string, files []file, listing error) {
	f := w.folders[path]
	if f == nil {
		f = new(folder)
		w.folders[path] = f
	}
	if listing == nil && f.fault == "" && slices.EqualFunc(f.files, files, file.unchanged) {
		return
	}
	choices, err := readFolder(path, files)
	fault := ""
	if err := errors.Join(listing, err); err != nil {
		if fault = err.Error(); fault != f.fault {
			w.report(err)
		}
		for _, old := range f.choices {
			if !slices.ContainsFunc(choices, func(c *choice) bool { return c.Leaf.Equal(old.Leaf) }) {
				kept := *old
				kept.lastResort = old.lastResort || listing == nil && !slices.ContainsFunc(files, func(f file) bool { return f.path == old.file })
				choices = append(choices, &kept)
			}
		}
	}
	w.selector.replace(f.choices, choices)
	*f = folder{files, choices, fault}
}

// readFolder returns the certificates that can be served, and why others cannot.
func readFolder(path string, files []file) (choices []*choice, _ error) {
	var faults []error
	var keys []crypto.Signer
	for _, f := range files {
		if strings.HasSuffix(f.path, leavingSuffix) {
			continue
		}
		mark := strings.TrimSuffix(strings.TrimSuffix(f.path, ".pem"), ".standalone") + leavingSuffix
		_, err := userfile.Load(f.path, func(data []byte) (any, error) {
			key, c, err := parsePEM(data)
			if key != nil {
				keys = append(keys, key)
			}
			if c != nil {
				c.folder, c.arrived, choices = path, userfile.Arrival(data), append(choices, c)
				c.file, c.lastResort = f.path, strings.HasSuffix(f.path, asideSuffix)
				c.leaving = slices.ContainsFunc(files, func(other file) bool { return other.path == mark })
			}
			return nil, err
		})
		faults = append(faults, err)
	}
	choices = slices.DeleteFunc(choices, func(c *choice) bool {
		for _, key := range keys {
			if public, ok := key.Public().(interface{ Equal(crypto.PublicKey) bool }); ok && public.Equal(c.Leaf.PublicKey) {
				c.PrivateKey = key
				return false
			}
		}
		faults = append(faults, fmt.Errorf("%s: no .pem file has a key that crypto/tls can use with the certificate for %q from %s",
			path, c.Leaf.DNSNames, c.Leaf.NotBefore.Format(time.RFC3339)))
		return true
	})
	return choices, errors.Join(faults...)
}

// parsePEM returns a file's first key, and its first certificate if that is a
// Lantern certificate. It is no error to have neither, as a signing request does.
func parsePEM(data []byte) (key crypto.Signer, c *choice, err error) {
	if len(data) == 0 {
		return nil, nil, errors.New("the file is empty")
	}
	key, err = userfile.PrivateKey(data)
	if err != nil && bytes.Contains(data, []byte("PRIVATE KEY-----")) {
		return nil, nil, err
	}
	der, err := userfile.Certificate(data)
	if err != nil && bytes.Contains(data, []byte("CERTIFICATE-----")) {
		return key, nil, err
	}
	if _, foreign := mtc.ParseCertificate(der); foreign == nil {
		c, err = newChoice(tls.Certificate{Certificate: [][]byte{der}})
		return key, c, err
	}
	return key, nil, nil
}
