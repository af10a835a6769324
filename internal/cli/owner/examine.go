package owner

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// examine reads and tidies a site, and reports whether it is due. It can be due in spite of
// an error: a file that cannot be written is no reason to let the certificate run out.
func (r *renewer) examine(ctx context.Context, v *visit) (due bool, err error) {
	if err := v.checkTrusted(); err != nil {
		return false, err
	}
	v.trusted = true
	unreadable := v.loadSettings()
	v.mayBeStale = v.standing() == nil
	all, unkept := v.certificates(ctx)
	if len(all) > 0 {
		v.result.describe(all[0])
	}
	switch {
	case len(all) > 0 && !all[0].issuedUnder(r.Policy):
		return false, errors.New("its certificate was issued under another policy: give that one, or run lantern request")
	case unreadable != nil || unkept != nil && len(all) == 0:
		return false, errors.Join(unreadable, unkept, v.tidy(ctx, all)) // What is served needs no settings.
	case v.settings != nil:
	case len(all) == 0 && v.pending == nil:
		return false, fmt.Errorf("%s is not a Lantern certificate that verifies", v.path(certificateFile))
	default: // a site that cannot be renewed is reported now, and not only when it is due
		err = r.adopt(v.site, all)
	}
	if err == nil && v.settings.Certificate != "" {
		if err = v.follow(ctx, all); v.force {
			err = errors.Join(err, errors.New("--force cannot renew it: only its ACME client can"))
		}
		return false, errors.Join(unkept, err)
	}
	untidy := v.tidy(ctx, all)
	if len(all) > 0 {
		v.result.describe(all[0]) // It may be due sooner.
	}
	return err == nil && (v.force || v.isDue(all)), errors.Join(err, unkept, untidy)
}

// isDue reports whether a site that has been tidied needs an order.
func (v *visit) isDue(all []*kept) bool {
	if len(all) == 0 {
		return true
	}
	asked := v.has(wishFile) || v.pending != nil
	if v.answered { // and only its files are outstanding
		asked = v.stillWishes()
	}
	return asked || !v.usable(all[0], all[0], v.now()) || !v.now().Before(v.result.Due) || !slices.Equal(all[0].Names, v.settings.Names)
}

// adopt makes settings for a directory that has a certificate or a request, but
// no record of how it was asked for.
func (r *renewer) adopt(s *site, all []*kept) (err error) {
	defer func() {
		if err != nil {
			s.settings = nil
		}
	}()
	r.mu.Lock()
	r.adopted = true
	r.mu.Unlock()
	if r.ways() == 0 {
		return fmt.Errorf("it has no %s to say how to answer its challenge: add --standalone, --webroot or --dns-hook", settingsFile)
	}
	s.settings = &settings{Challenge: r.Challenge, NewKey: r.NewKey, Reload: r.Reload}
	if !s.has(accountFile) {
		if r.Account == "" {
			return fmt.Errorf("it has no %s: add the --account that it was requested with", accountFile)
		}
		s.settings.Account = r.Account
	}
	var key []byte
	if s.pending != nil {
		s.settings.Names, key = slices.Clone(s.pending.request.Names), s.pending.request.Key
	} else {
		s.settings.Names, key = slices.Clone(all[0].Names), all[0].PublicKey
	}
	switch {
	case s.findKey(key, keyFile) != nil:
	case r.Key != "" && s.findKey(key, r.Key) != nil:
		s.settings.Key = r.Key
	case bytes.Equal(key, r.csrKey):
		s.settings.PublicKey = base64.StdEncoding.EncodeToString(key)
	default:
		return fmt.Errorf("its certificate's key is not in %s: add the --key or --csr that it was requested with", keyFile)
	}
	return s.settings.check()
}

// due returns when to renew: from day 6 to day 8 of 14, as operators tell ACME
// clients. The point is drawn from the certificate, so that every run agrees on
// it, and sites that were made together drift apart.
func (k *kept) due() time.Time {
	hash := sha256.Sum256(k.AppendEntry(nil))
	seventh := k.NotAfter.Sub(k.NotBefore) / 7
	due := k.NotBefore.Add(3*seventh + time.Duration(binary.BigEndian.Uint64(hash[:])%uint64(max(seventh, 1)))).Truncate(time.Second)
	if !k.early.IsZero() && k.early.Before(due) {
		return k.early
	}
	return due
}
