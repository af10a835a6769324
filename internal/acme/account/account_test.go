package account

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/volatile/volatiletest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

func TestAnAccountSurvivesEveryFault(t *testing.T) {
	const name = "accounts.db"
	volatiletest.Strike(t, []string{name}, func(t *testing.T) volatiletest.Trial {
		stored := false
		work := func(dir string, d disk.Disk) error {
			s, err := Open(d, filepath.Join(dir, name))
			if err != nil {
				return err
			}
			_, err = s.Update("owner", func(a *Account) { a.Deactivated = true })
			stored = err == nil
			return errors.Join(err, s.Close())
		}
		return volatiletest.Trial{Work: work, Check: func(dir string) {
			s, err := Open(nil, filepath.Join(dir, name))
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			if a, err := s.Get("owner"); stored && !a.Deactivated {
				t.Errorf("the account is %+v, %v", a, err)
			}
		}}
	})
}

// A disk that is copied on write has no room even for an overwrite.
func TestOpeningWritesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts.db")
	open := func() string {
		s, err := Open(nil, path)
		if err != nil {
			t.Fatal(err)
		}
		data, err := os.ReadFile(path)
		if err := errors.Join(err, s.Close()); err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	if first, second := open(), open(); first != second {
		t.Error("the file has changed")
	}
}
