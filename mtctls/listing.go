package mtctls

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/base/userfile"
)

const (
	standaloneSuffix = ".standalone.pem"
	// asideSuffix ends the name of a revoked certificate's file.
	asideSuffix = ".pem.aside"
	// These end the names of marks: beside a certificate that is about to be revoked, and in place of one that is.
	leavingSuffix, revokedSuffix = ".leaving", ".revoked"

	settingsFile = "renewal.toml"
)

// copies are the files that lantern makes from those in a site's folder certs.
var copies = []string{"cert.pem", "standalone.pem", "previous.pem", "server.pem"}

// keptName matches the files that lantern writes in a site's folder certs.
var keptName = regexp.MustCompile(`\d{8}T\d{6}Z-\d+\.[a-z.]+$`)

var stampSeed = maphash.MakeSeed()

// A listing has the paths of what one folder has for a server. It follows symbolic links.
type listing struct {
	dir                 string
	files, marks, below []string
	named               []string // those of files that settingsFile lists
	stamp               uint64   // changes when a file or a mark does
	err                 error    // it may lack some
	settings            error    // of settingsFile
	unlisted            string   // a certificate's file that is read only if settingsFile lists it
}

func listSite(dir string) *listing {
	l := &listing{dir: dir}
	l.list(filepath.Join(dir, "certs"), nil)
	if len(l.files)+len(l.marks) == 0 {
		*l = listing{dir: dir}
		if l.list(dir, nil); len(l.files) == 0 && l.unlisted != "" && l.settings == nil && l.stat(l.unlisted).IsRegular() {
			l.settings = fmt.Errorf("%s is not served: list it and its key under ordinary in %s, or end their names in .pem", l.unlisted, settingsFile)
		}
		return l
	}
	isSite := slices.ContainsFunc(slices.Concat(l.files, l.marks), keptName.MatchString)
	l.list(dir, copies)
	// A site's own folders may be backups, in which nothing marks what is revoked. Those with settings are renewed.
	l.below = without(l.below, func(path string) bool {
		if !isSite {
			return filepath.Base(path) == "certs"
		}
		_, err := os.Stat(filepath.Join(path, settingsFile))
		return err != nil
	})
	return l
}

func (l *listing) list(dir string, except []string) {
	entries, err := os.ReadDir(dir)
	l.err = errors.Join(l.err, err)
	for _, e := range entries {
		name := e.Name()
		isPEM := strings.HasSuffix(name, ".pem") || strings.HasSuffix(name, asideSuffix)
		isMark := strings.HasSuffix(name, leavingSuffix) || strings.HasSuffix(name, revokedSuffix)
		if ext := filepath.Ext(name); ext == ".crt" || ext == ".cer" {
			l.unlisted = filepath.Join(dir, name)
		}
		if name[0] == '.' || slices.Contains(except, name) || e.Type().IsRegular() && !isPEM && !isMark && name != settingsFile {
			continue
		}
		path, kind := filepath.Join(dir, name), e.Type()
		if !kind.IsDir() {
			kind = l.stat(path)
		}
		switch {
		case kind.IsDir():
			l.below = append(l.below, path)
		case !kind.IsRegular():
		case isPEM:
			l.files = append(l.files, path)
		case isMark:
			l.marks = append(l.marks, path)
		case name == settingsFile:
			_, l.settings = userfile.Load(path, l.listOrdinary)
		}
	}
}

// stat returns the kind of a file, and has the stamp cover it.
func (l *listing) stat(path string) fs.FileMode {
	info, err := os.Stat(path)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) { // it has just gone, or is a link to nothing
			l.err = errors.Join(l.err, err)
		}
		return fs.ModeIrregular
	}
	l.stamp += maphash.Comparable(stampSeed, struct {
		path                 string
		size, changed, inode int64
	}{path, info.Size(), info.ModTime().UnixNano(), inode(info)})
	return info.Mode()
}

// listOrdinary adds the files that a site's settings name.
func (l *listing) listOrdinary(text []byte) (settings map[string]any, _ error) {
	if err := tomlfile.Decode(text, &settings); err != nil {
		return nil, err
	}
	paths, ok := settings["ordinary"].([]any)
	if !ok && settings["ordinary"] != nil {
		return nil, errors.New(`ordinary must be a list of files, such as ["fullchain.pem", "privkey.pem"]`)
	}
	for _, named := range paths {
		path := fmt.Sprint(named)
		if !filepath.IsAbs(path) {
			path = filepath.Join(l.dir, path)
		}
		if !l.stat(path).IsRegular() {
			return nil, fmt.Errorf("ordinary: there is no file %q", path)
		}
		l.files, l.named = append(l.files, path), append(l.named, path)
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		if _, isList := settings[key].([]any); isList && key != "ordinary" && key != "names" {
			return nil, fmt.Errorf("unknown key %q: files are listed under ordinary", key)
		}
	}
	return settings, nil
}

// claims returns the names of the certificates, at a fraction of the cost of read. It returns nil at any fault.
func (l *listing) claims() []claim {
	if l.err != nil || l.settings != nil {
		return nil
	}
	var choices []*choice
	for _, path := range l.files {
		if stem, ok := strings.CutSuffix(path, standaloneSuffix); ok && slices.Contains(l.files, stem+".pem") {
			continue
		}
		c, err := userfile.Load(path, func(data []byte) (*choice, error) {
			chain, _, err := splitPEM(data)
			if err != nil {
				return nil, err
			}
			return siteChoice(chain)
		})
		if err != nil {
			return nil
		}
		if c != nil {
			choices = append(choices, c)
		}
	}
	return claimsOf(choices)
}

// read returns the certificates that can be served, and why others cannot.
func (l *listing) read() (choices []*choice, _ error) {
	faults := []error{l.err, l.settings}
	keys := make(map[string]crypto.Signer)
	var issuers [][]byte // certificates that are no site's
	for _, path := range l.files {
		_, err := userfile.Load(path, func(data []byte) (*choice, error) {
			chain, secret, err := splitPEM(data)
			if err != nil {
				return nil, err
			}
			if secret != nil && keys[string(secret)] == nil { // Most of a site's files have the same.
				key, err := userfile.PrivateKey(secret)
				if err != nil {
					return nil, err
				}
				keys[string(secret)] = key
			}
			c, err := siteChoice(chain)
			if c != nil {
				c.file, c.arrived, c.lastResort = path, userfile.Arrival(data), strings.HasSuffix(path, asideSuffix)
				c.placeholder = c.placeholder && !slices.Contains(l.named, path) && !strings.HasPrefix(filepath.Base(path), "ordinary")
				c.leaving = slices.Contains(l.marks, strings.TrimSuffix(strings.TrimSuffix(path, standaloneSuffix), ".pem")+leavingSuffix)
				choices = append(choices, c)
			} else if len(chain) > 0 && err == nil {
				issuers = append(issuers, chain...)
			}
			return c, err
		})
		faults = append(faults, err)
	}
	pool := poolOf(issuers)
	for _, c := range choices {
		c.complete(pool)
	}
	choices = slices.DeleteFunc(choices, func(c *choice) bool {
		for _, key := range keys {
			if public, ok := key.Public().(interface{ Equal(crypto.PublicKey) bool }); ok && public.Equal(c.Leaf.PublicKey) {
				c.PrivateKey = key
				return false
			}
		}
		faults = append(faults, fmt.Errorf("%s: no .pem file has a key that crypto/tls can use with the certificate for %q from %s",
			l.dir, c.Leaf.DNSNames, c.Leaf.NotBefore.Format(time.RFC3339)))
		return true
	})
	return choices, errors.Join(faults...)
}

// splitPEM returns a file's certificates, and its key as a file of its own. It is no error to have neither, as a signing request does.
func splitPEM(data []byte) (chain [][]byte, key []byte, _ error) {
	blocks, err := userfile.Blocks(data, "CERTIFICATE", "PRIVATE KEY")
	has := func(text string) bool { return bytes.Contains(data, []byte(text)) }
	switch {
	case len(data) == 0:
		return nil, nil, errors.New("the file is empty")
	case err != nil && (!has("-----BEGIN ") || has("CERTIFICATE-----") || has("PRIVATE KEY-----")):
		return nil, nil, err
	}
	for _, block := range blocks {
		switch {
		case block.Type == "":
			chain, key = splitDER(data)
		case strings.HasSuffix(block.Type, "CERTIFICATE"):
			chain = append(chain, block.Bytes)
		default:
			key = append(key, pem.EncodeToMemory(block)...)
		}
	}
	return chain, key, nil
}

// splitDER is for a file that does not say what it is.
func splitDER(data []byte) (chain [][]byte, key []byte) {
	if _, err := userfile.PrivateKey(data); err == nil {
		return nil, data
	}
	if _, err := newChoice(tls.Certificate{Certificate: [][]byte{data}}); err == nil {
		return [][]byte{data}, nil
	}
	return nil, nil
}

// siteChoice returns nil for a chain that is no site's, such as a CA's own.
func siteChoice(chain [][]byte) (*choice, error) {
	if len(chain) == 0 {
		return nil, nil
	}
	c, err := newChoice(tls.Certificate{Certificate: chain})
	if err != nil || len(c.Leaf.DNSNames) > 0 {
		return c, err
	}
	for _, der := range chain[1:] {
		if later, err := x509.ParseCertificate(der); err == nil && len(later.DNSNames) > 0 {
			return nil, fmt.Errorf("the certificate for %q must come before those of its CA", later.DNSNames)
		}
	}
	return nil, nil
}
