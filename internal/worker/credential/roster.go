package credential

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

const (
	coreFile = "core.pem"
	// Suffix follows a worker's name in the core's folder.
	Suffix = ".crt"
)

// A Roster is the core's folder as it was read: its own key, and its workers.
type Roster struct {
	// Core is nil until the first credential has been made.
	Core    *tls.Certificate
	members map[string]Member // by certificate
	damaged []Member          // named for their files, and with no role
}

// ReadRoster reads a core's folder, which need not exist. A file that cannot be
// read admits nobody, and is named in the error beside the rest.
func ReadRoster(dir string) (*Roster, error) {
	r := &Roster{members: map[string]Member{}}
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	for _, file := range files {
		err = errors.Join(err, r.read(filepath.Join(dir, file.Name())))
	}
	return r, err
}

func (r *Roster) read(path string) error {
	switch {
	case filepath.Base(path) == coreFile:
		core, err := userfile.Load(path, parsePair)
		if err == nil {
			r.Core = &core
		}
		return err
	case strings.HasSuffix(path, Suffix):
		c, err := userfile.Load(path, func(data []byte) (*x509.Certificate, error) {
			der, err := userfile.Certificate(data)
			if err != nil {
				return nil, err
			}
			return x509.ParseCertificate(der)
		})
		if err == nil {
			r.members[string(c.Raw)] = memberOf(c)
		} else {
			r.damaged = append(r.damaged, Member{Name: strings.ToValidUTF8(strings.TrimSuffix(filepath.Base(path), Suffix), "?")})
		}
		return err
	}
	return nil
}

// Members returns the workers, by name. One whose file cannot be read is among them, to be missed.
func (r *Roster) Members() []Member {
	members := slices.Clone(r.damaged)
	for _, m := range r.members {
		members = append(members, m)
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

// Identify returns the worker at the other end of a connection, if it is listed.
func (r *Roster) Identify(state *tls.ConnectionState) (Member, bool) {
	if len(state.PeerCertificates) == 0 {
		return Member{}, false
	}
	m, listed := r.members[string(state.PeerCertificates[0].Raw)]
	return m, listed
}

// Check reports what is wrong with a new worker's name or roles.
func (m Member) Check() error {
	if !regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`).MatchString(m.Name) {
		return fmt.Errorf("the name %q is not up to 63 lower-case letters, digits, dots and hyphens", m.Name)
	}
	if len(m.Roles) == 0 || slices.ContainsFunc(m.Roles, func(r Role) bool { return r != Check && r != Serve }) {
		return fmt.Errorf("a worker may %s, %s or both, and not %q", Check, Serve, m.Roles)
	}
	return nil
}

// Issue lists a new worker in the core's folder, which it makes if need be, and writes
// its credential to out. It replaces no file. adopt is called with each path that the
// core must be able to read.
func Issue(dir string, m Member, out string, adopt func(path string) error) error {
	if err := m.Check(); err != nil {
		return err
	}
	core, err := ensureCore(dir, adopt)
	if err != nil {
		return err
	}
	certificate, key, err := newPair(m)
	if err != nil {
		return err
	}
	listed := filepath.Join(dir, m.Name+Suffix)
	if err := create(listed, certificate); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("there is a worker named %s; to dismiss it, delete %s", m.Name, listed)
	} else if err != nil {
		return err
	}
	if err = adopt(listed); err == nil {
		err = create(out, slices.Concat(certificate, encodeCertificate(core), key))
	}
	if err != nil {
		return errors.Join(err, os.Remove(listed))
	}
	return nil
}

// ensureCore returns the core's certificate.
func ensureCore(dir string, adopt func(string) error) ([]byte, error) {
	certificate, key, err := newPair(Member{Name: "core"})
	if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, coreFile)
	if err := create(path, append(certificate, key...)); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	core, err := userfile.Load(path, parsePair)
	if err = errors.Join(err, adopt(dir), adopt(path)); err != nil {
		return nil, err
	}
	return core.Certificate[0], nil
}

// create writes a private file that must not exist. Nobody sees a part of it.
func create(path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err = os.Link(f.Name(), path); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return err
}
