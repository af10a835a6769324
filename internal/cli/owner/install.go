package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// overdueLags is how much time, in lags, may be left when another program's
// renewal counts as failed. Its successor needs one before it is served.
const overdueLags = 3

// An Installation is a site whose certificates another program gets, such as an
// ACME client. Such a program checks nothing, and overwrites the certificate that
// browsers still need, so the server must not read its files.
type Installation struct {
	Options
	Certificate, Key string   // the other program's files; with no Key, Certificate has that too
	Names            []string // that each certificate must have
	Reload, Dir      string   // as in a Job
}

// Install takes in the certificate that the files have now, and has each later
// renewal take in the next. It returns the path of the file to serve.
func Install(ctx context.Context, job Installation) (path string, err error) {
	session, err := newSession(ctx, job.Options)
	if err != nil {
		return "", err
	}
	defer session.Close()
	wanted := &settings{Names: slices.Clone(job.Names), Reload: job.Reload}
	if wanted.Certificate, err = filepath.Abs(job.Certificate); err != nil {
		return "", err
	}
	if wanted.Key = wanted.Certificate; job.Key != "" && job.Key != job.Certificate {
		if wanted.Key, err = pinKey(job.Key); err != nil {
			return "", err
		}
	}
	if err := wanted.check(); err != nil {
		return "", err
	}
	s, err := session.openSite(dirFor(job.Dir, job.Names[0]), wanted)
	if err != nil {
		return "", err
	}
	defer s.Close()
	for _, file := range []string{serverFile, standaloneFile, previousFile} {
		if s.same(wanted.Certificate, file) {
			return "", fmt.Errorf("%s is one of the files that lantern writes: give the site its own --out", job.Certificate)
		}
	}
	if err := s.takeOver(ctx); err != nil {
		return "", err
	}
	if s.pending != nil {
		return "", fmt.Errorf("%s has an unfinished lantern request: let it finish, or delete %s", s.dir, pendingFile)
	}
	all, unkept := s.certificates(ctx)
	if unkept != nil && len(all) == 0 {
		return "", unkept
	}
	if all, err = s.takeIn(ctx, all); err != nil {
		return "", err
	}
	if err := s.saveSettings(); err != nil {
		return "", err
	}
	if err := errors.Join(unkept, s.tidy(ctx, all)); err != nil {
		return "", s.reloadDespite(ctx, err)
	}
	if err := s.finishAlone(ctx); err != nil {
		return "", err
	}
	return s.path(serverFile), s.checkRenewed(all[0], s.now())
}

// takeIn keeps the other program's certificate, if it is new and sound, and returns
// all that the site then keeps. After an error those are as they were.
func (s *site) takeIn(ctx context.Context, all []*kept) ([]*kept, error) {
	file := s.path(s.settings.Certificate)
	der, err := s.givenCertificate(s.settings)
	if err != nil {
		return all, err
	}
	cert, err := newKept(der)
	if err != nil {
		return all, fmt.Errorf("%s is not a Lantern certificate: %w", file, err)
	}
	if name, lacks := lacking(cert.Certificate, s.settings.Names); lacks {
		return all, fmt.Errorf("%s is not for %s, so it is not served", file, name)
	}
	if len(all) > 0 && cert.is(all[0]) && (cert.compact == nil || all[0].compact == nil || bytes.Equal(cert.compact, all[0].compact)) {
		return all, nil // A slice's certificate has a standalone form for each later slice.
	}
	key, err := s.givenKey(s.settings)
	if err != nil {
		return all, fmt.Errorf("its --key: %w", err)
	}
	if !isKey(key, cert.PublicKey) {
		return all, fmt.Errorf("%s is not for the key in %s, so it is not served", file, s.path(s.settings.Key))
	}
	if err := s.verify(ctx, der); err != nil {
		return all, fmt.Errorf("%s does not verify, so it is not served: %w", file, err)
	}
	if len(all) > 0 && newestFirst(cert, all[0]) >= 0 {
		return all, fmt.Errorf("%s is no newer than %s, so it is not served", file, s.path(certificateFile))
	}
	if _, err := s.saveSigner(key); err != nil {
		return all, err
	}
	k, err := s.keep(ctx, der, s.now())
	if err != nil {
		return all, err
	}
	return slices.Insert(all, 0, k), nil
}

// checkRenewed fails if the other program should have replaced the newest certificate by now.
func (s *site) checkRenewed(newest *kept, now time.Time) error {
	var why string
	switch {
	case s.isStolen(newest.PublicKey):
		why = "its key is stolen, so it needs a new key too, as with certbot renew --force-renewal --new-key"
	case newest.revoked:
		why = "it is revoked"
	case newest.invalid:
		why = "it does not verify"
	case newest.endangered && !now.Before(newest.early):
		why = "operators are retiring the keys that signed its standalone form"
	case !newest.early.IsZero() && !now.Before(newest.early):
		why = "the operators are going to revoke it"
	case newest.NotAfter.Sub(now) < overdueLags*newest.lag():
		why = "it is nearly over"
	default:
		return nil
	}
	return fmt.Errorf("have your ACME client renew %s now: %s", s.path(s.settings.Certificate), why)
}

// follow is a renewal's work for an installed site. A certificate that is refused
// does not stop the others from moving on.
func (v *visit) follow(ctx context.Context, all []*kept) error {
	before := len(all)
	all, refused := v.takeIn(ctx, all)
	err := errors.Join(refused, v.tidy(ctx, all))
	if len(all) == 0 {
		return err
	}
	newest := all[0]
	if v.result.describe(newest); len(all) > before {
		v.result.State = Renewed
	}
	return errors.Join(err, v.checkRenewed(newest, v.now()))
}
