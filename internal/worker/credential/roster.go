package credential

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/files"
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
	members map[string]listing // by certificate
	damaged []Member           // named for their files, and with no role
}

// A listing is a worker, and its file as that was just before it was read.
type listing struct {
	Member
	path string
	file fs.FileInfo
}

// stands reports whether the file is still the same. That can be told with none open.
func (l listing) stands() bool {
	now, err := os.Stat(l.path)
	return err == nil && os.SameFile(now, l.file) && now.ModTime().Equal(l.file.ModTime()) && now.Size() == l.file.Size()
}

// ReadRoster reads a core's folder, which need not exist. A file that cannot be
// read admits nobody, and is named in the error beside the rest.
func ReadRoster(dir string) (*Roster, error) {
	r := &Roster{members: map[string]listing{}}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	for _, file := range entries {
		err = errors.Join(err, r.read(filepath.Join(dir, file.Name())))
	}
	return r, err
}

// Reread is ReadRoster for the folder that r came from. While no file can be opened, which says
// nothing of the folder, it keeps r, less the workers whose files have gone or changed.
func (r *Roster) Reread(dir string) (*Roster, error) {
	fresh, err := ReadRoster(dir)
	if files.Exhausted(err) {
		fresh = &Roster{r.Core, maps.Clone(r.members), r.damaged}
		maps.DeleteFunc(fresh.members, func(_ string, l listing) bool { return !l.stands() })
	}
	return fresh, err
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
		file, errStat := os.Stat(path)
		c, err := userfile.Load(path, func(data []byte) (*x509.Certificate, error) {
			der, err := userfile.Certificate(data)
			if err != nil {
				return nil, err
			}
			return x509.ParseCertificate(der)
		})
		if err = cmp.Or(errStat, err); err == nil {
			r.members[string(c.Raw)] = listing{memberOf(c), path, file}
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
		members = append(members, m.Member)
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
	return m.Member, listed
}
