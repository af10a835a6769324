package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/verify"
)

// takeLoose keeps what was put in the directory by an earlier release, or by hand, if it
// is sound. So it also repairs a kept certificate from its copy. It returns all that
// the site then keeps.
func (s *site) takeLoose(ctx context.Context, all []*kept) ([]*kept, error) {
	s.unverified = false
	files, first := []string{certificateFile, serverFile}, len(all) == 0
	if first {
		files = append(files, previousFile)
	}
	for _, file := range files {
		k := s.certificateIn(file)
		if k == nil || s.isTheirs(file) || slices.ContainsFunc(all, k.addsNothingTo) {
			continue
		}
		k.key = s.findKey(k.PublicKey, file)
		newest := file == certificateFile && (first || newestFirst(k, all[0]) < 0)
		if !newest && (s.now().After(k.NotAfter) || !k.issuedUnder(s.Policy)) {
			continue
		}
		if err := s.checkLoose(ctx, k, all, newest && !first); err != nil {
			s.printf("Warning: passing over %s: %v", s.path(file), err)
			if file == certificateFile && (first || newestFirst(k, all[0]) <= 0) { // an older one has been overtaken
				s.unverified = verify.NeedsView(err)
			}
			continue
		}
		if err := s.spare(file); err != nil {
			return all, err
		}
		k, err := s.keep(ctx, k.der(), time.Time{})
		if err != nil {
			return all, err
		}
		all = append(only(all, func(other *kept) bool { return newestFirst(k, other) != 0 }), k)
		slices.SortFunc(all, newestFirst)
	}
	return all, nil
}

// addsNothingTo reports whether k can neither repair nor complete a kept certificate.
func (k *kept) addsNothingTo(other *kept) bool {
	return bytes.Equal(k.der(), other.der()) || k.is(other) && k.compact == nil && other.compact != nil
}

// checkLoose says why a certificate is not the site's. Anyone can have any public key
// certified, so the names count too. One that succeeds those kept must have them all, and
// its key. An older one may lack a name that was added, and be given its key later.
func (s *site) checkLoose(ctx context.Context, k *kept, all []*kept, succeeds bool) error {
	names := s.names(all)
	if name, lacks := lacking(k.Certificate, names); lacks && (succeeds || len(shared(names, k.Names)) == 0) {
		return fmt.Errorf("it is not for %s", name)
	}
	if succeeds && !s.keyIsElsewhere() && len(k.key) == 0 && s.keyOf(k.Certificate) == nil {
		return errors.New("the site does not have its key")
	}
	if !succeeds && (!k.issuedUnder(s.Policy) || s.now().After(k.NotAfter)) {
		return nil // it is never served, but says what the site is
	}
	if err := s.verify(ctx, k.der()); !errors.Is(err, verify.ErrRevoked) {
		return err
	}
	return nil
}
