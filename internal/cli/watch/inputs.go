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
	inputs := []*input{{path: in.KeysFile, load: loadKeysFile}, {path: in.NamesFile, load: loadNamesFile}}
	for _, word := range in.Keys {
		inputs = append(inputs, &input{path: word, load: loadKeys})
	}
	for _, i := range inputs {
		if err := i.refresh(); err != nil {
			return nil, nil, err
		}
		domains = append(domains, i.domains...)
	}
	if domains, err = in.withTypedDomains(domains); err != nil {
		return nil, nil, err
	}
	return domains, func() ([]logsearch.Key, error) {
		keys, unread := owner.Holdings(p, in.Sites)
		for _, i := range inputs {
			err := i.refresh()
			for _, domain := range i.domains {
				if _, watched := slices.BinarySearch(domains, domain); !watched && err == nil {
					err = fmt.Errorf("%s now has %s: restart the watch to search for that", i.path, domain)
				}
			}
			keys, unread = append(keys, i.keys...), errors.Join(unread, err)
		}
		return keys, unread
	}, nil
}

func (in Inputs) withTypedDomains(domains []string) ([]string, error) {
	for _, typed := range in.Domains {
		domain, err := userfile.Name(typed)
		if err != nil {
			return nil, err
		}
		domains = append(domains, domain)
	}
	if len(domains) == 0 {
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

// An input is a file as it last was when it could be read. Renewals and edits replace it.
type input struct {
	path   string
	load   func(path string) (contents, error)
	loaded bool
	contents
}

type contents struct {
	domains []string
	keys    []logsearch.Key
}

func (i *input) refresh() error {
	if info, err := os.Stat(i.path); i.path == "" || i.loaded && err == nil && !info.Mode().IsRegular() { // A pipe is read once.
		return nil
	}
	next, err := i.load(i.path)
	if err == nil {
		i.contents, i.loaded = next, true
	}
	return err
}

func loadKeys(word string) (contents, error) {
	keys, err := readKeys(word, "", "")
	return contents{keys: keys}, err
}

func loadNamesFile(path string) (contents, error) {
	domains, err := userfile.Load(path, userfile.Names)
	return contents{domains: domains}, err
}

func loadKeysFile(path string) (contents, error) {
	return userfile.Load(path, func(data []byte) (contents, error) { return parseKeysFile(data, filepath.Dir(path)) })
}

func parseKeysFile(data []byte, dir string) (next contents, err error) {
	last, domain := 0, ""
	for line, word := range userfile.Words(data) {
		var more []logsearch.Key
		if line != last {
			domain, err = userfile.Name(word)
			last, next.domains = line, append(next.domains, domain)
		} else if more, err = readKeys(word, dir, strings.TrimPrefix(domain, "*.")); errors.Is(err, os.ErrNotExist) {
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
