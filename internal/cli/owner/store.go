package owner

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/policy"
)

// maxPEMFile is far above a chain with its key. A larger file in a store's folder is something else.
const maxPEMFile = 256 << 10

// A clientStore is where an ACME client keeps all its certificates and keys: a folder, or Traefik's file.
// It goes by what files have and not by their names, so it knows no client's layout.
type clientStore struct {
	policy *policy.Policy
	path   string // absolute
	files  map[string]*storeFile
}

// A storeFile is what one of a store's files had when it was last read.
type storeFile struct {
	info         fs.FileInfo
	linked       bool
	realDir      string
	certificates []*kept // Lantern's, without their signatures
	key          string  // the public key of the private one that it has, or ""
}

// An offer is the newest certificate that a store has for a set of names.
type offer struct {
	*kept
	certificate, key string // the files; key is empty if the store lacks it
}

// read reads the files that have changed, and reports whether any has. With an error, it has read all that it could.
func (c *clientStore) read() (changed bool, _ error) {
	files := make(map[string]*storeFile, len(c.files))
	var unread error
	visit := func(path string, entry fs.DirEntry, err error) error {
		info, absent := os.Stat(path)
		if errors.Is(absent, fs.ErrNotExist) && path != c.path {
			return nil
		}
		if err = errors.Join(err, absent); err == nil && info.Mode().IsRegular() {
			f := c.files[path]
			if f == nil || !os.SameFile(f.info, info) || !f.info.ModTime().Equal(info.ModTime()) || f.info.Size() != info.Size() {
				f = &storeFile{info: info, linked: entry.Type()&fs.ModeSymlink != 0}
				err = c.parse(path, f)
				changed = changed || err == nil
			}
			if err == nil {
				files[path] = f
			}
		}
		unread = errors.Join(unread, err)
		return nil
	}
	root := c.path
	if info, err := os.Stat(root); err == nil && info.IsDir() {
		root += string(filepath.Separator) // so that a link is followed
	}
	_ = filepath.WalkDir(root, visit) // visit returns no error
	changed, c.files = changed || len(files) != len(c.files), files
	return changed, unread
}

func (c *clientStore) parse(path string, f *storeFile) error {
	if path != c.path && f.info.Size() > maxPEMFile {
		return nil
	}
	data, err := userfile.ReadView(path)
	if err != nil {
		return err
	}
	real, err := realPath(path)
	if f.realDir = filepath.Dir(real); err != nil {
		return err
	}
	add := func(k *kept) {
		if k.CAID == c.policy.CAID {
			brief := *k.Certificate
			brief.Signatures, brief.Proof, brief.PublicKey = nil, nil, bytes.Clone(k.PublicKey)
			f.certificates = append(f.certificates, &kept{Certificate: &brief})
		}
	}
	if path == c.path {
		pairs, err := parseTraefikStore(data)
		if pairs == nil {
			return errors.Join(fmt.Errorf("%s is neither a folder nor Traefik's store", path), err)
		}
		for name, all := range pairs {
			for _, pair := range only(all, func(p *storedPair) bool { return p.parsed.Names[0] == name }) {
				add(pair.parsed)
			}
		}
		return nil
	}
	if der, err := userfile.Certificate(data); err == nil {
		if k, err := newKept(der); err == nil {
			add(k)
		}
	}
	if bytes.Contains(data, []byte("PRIVATE KEY-----")) {
		if key, err := userfile.PrivateKey(data); err == nil {
			spki, _ := userfile.SPKI(key) // A key of no known kind matches no certificate.
			f.key = string(spki)
		}
	}
	return nil
}

// offers returns the certificates that are the newest for any name, newest first.
func (c *clientStore) offers() (offers []offer) {
	// certbot and dehydrated keep every version of a file in one folder, and link to the newest.
	versions := map[string]bool{}
	for _, f := range c.files {
		versions[f.realDir] = versions[f.realDir] || f.linked && f.certificates != nil
	}
	paths := only(slices.Sorted(maps.Keys(c.files)), func(path string) bool { return c.files[path].linked || !versions[c.files[path].realDir] })
	keys := map[string]string{}
	for _, path := range paths {
		keys[c.files[path].key] = cmp.Or(keys[c.files[path].key], path)
	}
	for _, path := range paths {
		for _, k := range c.files[path].certificates {
			o := offer{k, path, keys[string(k.PublicKey)]}
			if path == c.path {
				o.key = path
			}
			offers = append(offers, o)
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return newestFirst(a.kept, b.kept) })
	covered := map[string]bool{}
	return slices.DeleteFunc(offers, func(o offer) bool {
		before := len(covered)
		for _, name := range o.Names {
			covered[name] = true
		}
		return len(covered) == before
	})
}
