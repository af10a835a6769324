package watch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/owner"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Inputs name the domains and their owner's keys, as the user gave them.
type Inputs struct {
	Domains   []string
	NamesFile string   // with more domains
	Keys      []string // files or hashes, which count for every domain
	Sites     []string // whose keys count for the names of their certificates
	KeysFile  string   // each line has a domain to watch, and then the keys that count for it
}

func (in Inputs) hasKeys() bool { return len(in.Keys)+len(in.Sites)+len(in.KeysFile) > 0 }

// read returns the domains, sorted, and a function that returns the keys as they are then.
func (in Inputs) read(p *policy.Policy) (domains []string, keys func() ([]logsearch.Key, error), err error) {
	var fixed []logsearch.Key
	for _, word := range in.Keys {
		more, err := readKeys(word, "", "")
		if err != nil {
			return nil, nil, err
		}
		fixed = append(fixed, more...)
	}
	table := &keysFile{path: in.KeysFile}
	if err := table.refresh(); err != nil {
		return nil, nil, err
	}
	if domains, err = in.readDomains(table.domains); err != nil {
		return nil, nil, err
	}
	return domains, func() ([]logsearch.Key, error) {
		held, unread := owner.Holdings(p, in.Sites)
		err := table.refresh()
		for _, domain := range table.domains {
			if _, watched := slices.BinarySearch(domains, domain); !watched && err == nil {
				err = fmt.Errorf("%s now has %s: restart the watch to search for that", table.path, domain)
			}
		}
		return slices.Concat(fixed, held, table.keys), errors.Join(unread, err)
	}, nil
}

func (in Inputs) readDomains(tied []string) (domains []string, err error) {
	if in.NamesFile != "" {
		if domains, err = userfile.Load(in.NamesFile, userfile.Names); err != nil {
			return nil, err
		}
	}
	for _, typed := range in.Domains {
		domain, err := userfile.Name(typed)
		if err != nil {
			return nil, err
		}
		domains = append(domains, domain)
	}
	if domains = append(domains, tied...); len(domains) == 0 {
		return nil, errors.New("name at least one domain to watch")
	}
	slices.Sort(domains)
	return slices.Compact(domains), nil
}

// readKeys takes a key's hash, or a file of keys whose path starts from dir. They count for a domain, or for all.
func readKeys(word, dir, domain string) (keys []logsearch.Key, _ error) {
	var hash mtc.Hash
	if hash.UnmarshalText([]byte(word)) == nil {
		return []logsearch.Key{{Hash: hash, Domain: domain}}, nil
	}
	if dir != "" && !filepath.IsAbs(word) {
		word = filepath.Join(dir, word)
	}
	whole, err := userfile.LoadPublicKeys(word)
	for _, spki := range whole {
		keys = append(keys, logsearch.Key{Hash: sha256.Sum256(spki), Whole: spki, Domain: domain})
	}
	return keys, err
}

// A keysFile is that file as it last was when it could be read.
type keysFile struct {
	path    string
	domains []string
	keys    []logsearch.Key
}

func (f *keysFile) refresh() error {
	if info, err := os.Stat(f.path); f.path == "" || f.domains != nil && err == nil && !info.Mode().IsRegular() { // A pipe is read once.
		return nil
	}
	next, err := userfile.Load(f.path, f.parse)
	if err == nil {
		*f = next
	}
	return err
}

func (f *keysFile) parse(data []byte) (next keysFile, err error) {
	next.path = f.path
	last, domain := 0, ""
	for line, word := range userfile.Words(data) {
		var more []logsearch.Key
		if line != last {
			domain, err = userfile.Name(word)
			last, next.domains = line, append(next.domains, domain)
		} else if more, err = readKeys(word, filepath.Dir(f.path), strings.TrimPrefix(domain, "*.")); errors.Is(err, os.ErrNotExist) {
			err = fmt.Errorf("%.80q is neither a key's hash, of 64 hexadecimal digits, nor a file", word)
		}
		if err != nil {
			return next, fmt.Errorf("line %d: %w", line, err)
		}
		next.keys = append(next.keys, more...)
	}
	if last == 0 {
		err = errors.New("it has no domain: each line wants one, and then its keys")
	}
	return next, err
}
