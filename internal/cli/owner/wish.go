package owner

import (
	"errors"
	"fmt"
	"os"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// A renewal that was asked for with --force or --new-key stays due until it has brought a
// certificate. Its note names the key to be rid of, if any, and so spares one that
// the owner has put in its place since.

func (s *site) noteWish(newKey bool) error {
	var unwanted string
	if newKey {
		unwanted = s.ownKeyName()
	}
	if err := s.write(wishFile, []byte(unwanted)); err != nil {
		return fmt.Errorf("later runs will not know of --force or --new-key, so give it again: %w", err)
	}
	return nil
}

// keepWish is for a forced renewal that has failed before its order.
func (v *visit) keepWish(newKey bool) error {
	if !v.trusted {
		return errors.New("--force has done nothing: give it again once that is put right")
	}
	if standing := v.standing(); standing != nil && standing.Certificate != "" {
		return nil // only its ACME client can renew it
	}
	return v.noteWish(newKey || v.wishesNewKey())
}

// wishesNewKey reports whether a change of key is still owed.
func (s *site) wishesNewKey() bool {
	unwanted, _ := os.ReadFile(s.path(wishFile))
	return len(unwanted) > 0 && string(unwanted) == s.ownKeyName()
}

// stillWishes reports whether the request that has been answered was an older one, for the key to be rid of.
func (s *site) stillWishes() bool {
	return s.settings.Key+s.settings.PublicKey == "" && s.wishesNewKey() && s.findKey(s.pending.request.Key, keyFile) != nil
}

func (s *site) ownKeyName() string {
	spki, err := userfile.Load(s.path(keyFile), userfile.PublicKey)
	if err != nil {
		return ""
	}
	return savedKeyFile(spki) + "\n"
}
