package owner

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/request"
)

// A takenKey is a private key that a thief has, with what leads to a certificate for it.
// The operators list a key only beside one.
type takenKey struct {
	crypto.Signer
	spki        []byte
	certificate []byte             // a live one, in DER, or nil
	requests    []*request.Request // that were given up, and may have been issued
	batch       *uint64            // that has acknowledged its revocation in this run
	err         error              // why it may not be listed
}

// loot is some keys, by their public halves.
type loot map[string]*takenKey

func (l loot) add(key crypto.Signer) {
	if spki, err := userfile.SPKI(key); err == nil && l[string(spki)] == nil {
		l[string(spki)] = &takenKey{Signer: key, spki: spki}
	}
}

// merge adds another site's keys, which it may share.
func (l loot) merge(other loot) {
	for spki, key := range other {
		if known := l[spki]; known == nil || known.certificate == nil && key.certificate != nil {
			l[spki] = key
		} else {
			known.requests = append(known.requests, key.requests...)
		}
	}
}

// loot returns every key that the site has asked with. Its error names each live
// certificate whose key is not among them, and what cannot be read.
func (s *site) loot() (loot, error) { return s.lootOf(func([]byte) bool { return true }) }

// lootOf is loot that names such a certificate only if its key is taken.
func (s *site) lootOf(taken func(spki []byte) bool) (loot, error) {
	kept, unlisted := s.list(keptDir, "")
	saved, err := s.list(keysDir, ".key")
	errs, found := []error{unlisted, err}, make(loot)
	for _, file := range append(saved, nextKeyFile) { // not keyFile, where the owner may have put a new key
		key, err := s.readKey(file)
		if err == nil {
			found.add(key)
		} else if errors.As(err, new(*fs.PathError)) && !errors.Is(err, fs.ErrNotExist) { // One that is encrypted was never used.
			errs = append(errs, err)
		}
	}
	lacking := make(map[string]bool)
	for _, file := range append([]string{serverFile, certificateFile, previousFile}, kept...) {
		k := s.certificateIn(file)
		if k == nil || !k.issuedUnder(s.Policy) || s.now().After(k.NotAfter) {
			continue
		}
		spki := string(k.PublicKey)
		if found[spki] == nil {
			if key, err := userfile.PrivateKey(s.findKey(k.PublicKey, append([]string{file, keyFile, serverFile}, kept...)...)); err == nil {
				found.add(key)
			}
		}
		if key := found[spki]; key != nil {
			key.certificate, err = k.WithSignatures(nil) // which are most of its size
			errs = append(errs, err)
		} else if !lacking[spki] && taken(k.PublicKey) && !s.has(k.file(revokedSuffix)) && !s.compromised(k.PublicKey) {
			lacking[spki] = true
			errs = append(errs, fmt.Errorf("the key of %s is not in the directory, so this has not revoked it: give lantern revoke that file, and --key", s.path(file)))
		}
	}
	requests, err := s.unfinished()
	for _, r := range requests {
		if key := found[string(r.Key)]; key != nil && s.mayBeLive(r) {
			key.requests = append(key.requests, r)
		}
	}
	return found, errors.Join(append(errs, err)...)
}

// listKeys has each key that has a live certificate listed as compromised, and notes how that went.
func (s *session) listKeys(ctx context.Context, all loot) {
	var known, others []*takenKey
	for _, key := range all {
		switch {
		case s.compromised(key.spki):
		case key.certificate != nil:
			known = append(known, key)
		default:
			others = append(others, key)
		}
	}
	var sent, acknowledged atomic.Int64
	defer s.showWhile(func() string {
		return fmt.Sprintf("Revoking %d keys: %d acknowledged.", sent.Load(), acknowledged.Load())
	}, nil)()
	s.observe = (&tally{session: s}).observe
	list := func(keys []*takenKey) {
		sent.Add(int64(len(keys)))
		revocations := make([]client.Revocation, len(keys))
		for i, key := range keys {
			revocations[i] = client.Revocation{Certificate: key.certificate, Signer: key.Signer}
		}
		s.client.ListKeys(ctx, s.Operator, revocations, func(i int, batch uint64, err error) {
			if errors.Is(err, client.ErrAlreadyRevoked) { // but in no signed list that this run has
				batch, err = s.Policy.OpenBatch(s.now()), nil
			}
			if keys[i].err = err; err == nil {
				keys[i].batch = &batch
				acknowledged.Add(1)
			}
		})
	}
	hasCertificate := func(key *takenKey) bool { return key.certificate != nil }
	var listing sync.WaitGroup
	listing.Go(func() { list(known) })
	for _, find := range []func(context.Context, []*takenKey){s.awaitRequests, s.searchLog} {
		find(ctx, others)
		found := only(others, hasCertificate)
		others = slices.DeleteFunc(others, hasCertificate)
		listing.Go(func() { list(found) })
	}
	listing.Wait()
}

// awaitRequests gives keys the certificates of their requests, which the log may not have yet.
func (s *session) awaitRequests(ctx context.Context, keys []*takenKey) {
	var requests []*request.Request
	var whose []*takenKey
	for _, key := range keys {
		for _, r := range key.requests {
			requests, whose = append(requests, r), append(whose, key)
		}
	}
	for i, outcome := range s.client.Wait(ctx, requests...) {
		if outcome.Certificate != nil {
			whose[i].certificate = outcome.Certificate
		} else if rejection, ok := errors.AsType[*client.RejectedError](outcome.Err); ok && !rejection.Until.IsZero() {
			whose[i].err = fmt.Errorf("its request %v is rejected so far, and may yet be issued: run this again after %s", requests[i].ID(s.Policy), rejection.Until.UTC().Format(time.RFC3339))
		} else if ctx.Err() != nil || errors.As(outcome.Err, new(*client.UnusableError)) {
			whose[i].err = fmt.Errorf("its request %v may yet be issued: %w", requests[i].ID(s.Policy), outcome.Err)
		}
	}
}

// searchLog gives keys any live certificates that they have, whoever ordered those.
func (s *session) searchLog(ctx context.Context, keys []*takenKey) {
	if len(keys) == 0 {
		return
	}
	s.printf("Searching the log for %d keys that have no certificate here.", len(keys))
	public := make([][]byte, len(keys))
	for i, key := range keys {
		public[i] = key.spki
	}
	found := make([][]byte, len(keys))
	log, err := logsearch.OpenWith(s.Policy, nil, s.Client.HTTP)
	if err == nil {
		found, err = log.Newest(ctx, public)
	}
	for i, der := range found {
		if k, none := newKept(der); none == nil && s.now().Before(k.NotAfter) {
			keys[i].certificate = der
		} else if err != nil {
			keys[i].err = errors.Join(keys[i].err, fmt.Errorf("cannot tell whether it has a certificate: %w", err))
		}
	}
}

// failures says which of some keys are not listed, and why.
func (l loot) failures(some loot) (err error) {
	for spki := range some {
		if key := l[spki]; key.err != nil {
			err = errors.Join(err, fmt.Errorf("the key %s is not revoked: %w", savedKeyFile(key.spki), key.err))
		}
	}
	return err
}

// acknowledged returns how many keys this run has had listed, and the last batch that has one.
func (l loot) acknowledged() (count int, last uint64) {
	for _, key := range l {
		if key.batch != nil {
			count, last = count+1, max(last, *key.batch)
		}
	}
	return count, last
}

// awaitWindow waits until the run has a batch's window.
func (s *session) awaitWindow(ctx context.Context, last uint64) error {
	s.printf("%s", closing(s.Policy, last, s.now()))
	updater, pause := s.revocations.updater, min(s.Policy.Period/4, 5*time.Second)
	for s.blind() || updater.Verifier().View()[0].Number < last {
		if !pace.For(ctx, max(s.Policy.Close(last).Sub(s.now()), pause)) {
			return fmt.Errorf("stopped before batch %d was published: %w", last, pace.Why(ctx))
		}
		if err := updater.Refresh(ctx); err != nil && ctx.Err() == nil {
			s.once("Still waiting for batch %d: %v", last, err)
		}
	}
	return nil
}

// awaitList waits until a batch has closed, and checks that the signed lists have the keys that were acknowledged.
func (s *session) awaitList(ctx context.Context, keys loot, last uint64) error {
	if err := s.awaitWindow(ctx, last); err != nil {
		if listed, batch := keys.acknowledged(); listed > 0 {
			return &client.UncheckedError{Batch: batch, Closes: s.Policy.Close(batch), Cause: err}
		}
		return err
	}
	for _, key := range keys {
		if key.batch != nil && !s.compromised(key.spki) {
			return fmt.Errorf("batch %d lacks the key %s, which the operators had acknowledged: run this again", *key.batch, savedKeyFile(key.spki))
		}
	}
	return nil
}
