package owner

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// publish brings the files that servers read into line with the certificates
// that the site keeps, which are newest first, and drops those that it has no more
// use for. It touches nothing that is right already.
func (s *site) publish(ctx context.Context, all []*kept) error {
	served := s.pairIn(serverFile)
	i := slices.IndexFunc(all, served.is)
	if i >= 0 {
		served = all[i]
	} else if served != nil {
		s.judge(ctx, served)
	}
	now, hadCompact := s.now().Add(-all[0].fast), served != nil && served.compact != nil
	var unserved error
	if k := s.toServe(all, served, now); k != nil && slices.Contains(all, k) {
		if name, lacks := lacking(k.Certificate, s.names(all)); lacks && covers(all[0].Certificate, s.names(all)) {
			s.once("Note: %s will have %s once clients have heard of the new certificate, in about a day.", s.path(serverFile), name)
		}
		unserved = s.derive(serverFile, s.form(k, now), s.writeSecret)
		served = k
	}
	s.needsClose = time.Time{}
	s.noteLapse(served != nil && served.compact == nil && (hadCompact || s.has(lapseFile)))
	if served != nil && (s.lapsed || served.compact != nil && !served.holdsOut(now)) && all[0].compact == nil && s.usable(all[0], all[0], now) {
		s.needsClose = s.Policy.Close(s.batchOf(all[0]))
	}

	usable := only(all, func(k *kept) bool { return s.usable(k, all[0], now) })
	current := s.current(all, usable)
	if err := errors.Join(unserved, s.publishPrevious(all, usable, current, now), s.publishCurrent(current, usable), s.shareNewest(all), s.markLeaving(all, served, now)); err != nil {
		return err // and keep what a server may be left with
	}
	loaded, closed := s.certificateIn(reloadFile), time.Time{}
	if !s.blind() { // only a window says that a certificate has expired: our clock may be ahead
		closed = s.Policy.Close(s.newestWindow(ctx).Number + 1)
	}
	for _, k := range all[1:] {
		// A run that reaches no operator must still know if a server's certificate is revoked.
		if (now.Before(k.NotAfter) || closed.Before(k.NotAfter)) && !k.revoked || k.revoked && (served.is(k) || loaded.is(k)) {
			continue
		}
		if err := s.noteRetired(k, now); err != nil {
			return err
		}
		if err := errors.Join(s.dropForms(k), s.remove(k.file(revokedSuffix))); err != nil {
			return err
		}
	}
	return nil
}

// derive writes one of the files that servers read, if that changes it. For nil it removes the file.
func (s *site) derive(file string, data []byte, write func(string, []byte) error) error {
	if data == nil && !s.has(file) || data != nil && s.holds(file, data) || s.isTheirs(file) {
		return nil
	}
	if err := s.oweReload(); err != nil {
		return err
	}
	if data == nil {
		return s.remove(file)
	}
	return write(file, data)
}

// isTheirs reports whether a file is another program's, or has yet to be verified.
func (s *site) isTheirs(file string) bool {
	return file == certificateFile && (s.unverified || s.isClients(s.standing(), file))
}

// isClients reports whether the settings, which may be nil, take an ACME client's certificates from that file.
func (s *site) isClients(by *settings, file string) bool {
	return by != nil && by.Certificate != "" && s.same(file, by.Certificate)
}

// current returns the certificate for cert.pem: the newest, or if that is of no use,
// one that goes with the same key.pem.
func (s *site) current(all, usable []*kept) *kept {
	if pair := s.wholePair(all[0], usable); pair != nil {
		s.once("Warning: %s keeps its key until the new certificate has a standalone form.", s.path(keyFile))
		return pair
	}
	for _, k := range usable {
		if k == all[0] || covers(k.Certificate, s.names(all)) && (bytes.Equal(k.PublicKey, all[0].PublicKey) || !s.has(keyFile)) {
			return k
		}
	}
	return all[0]
}

// wholePair returns the certificate of standalone.pem, if a change of key.pem would leave that file with none.
func (s *site) wholePair(newest *kept, usable []*kept) *kept {
	if newest.standalone != nil || !slices.Contains(usable, newest) {
		return nil
	}
	old := s.certificateIn(standaloneFile)
	i := slices.IndexFunc(usable, old.is)
	if i < 0 || old.standalone == nil || bytes.Equal(old.PublicKey, newest.PublicKey) || !usable[i].holdsOut(s.now()) || s.findKey(old.PublicKey, keyFile) == nil {
		return nil
	}
	return usable[i]
}

// publishCurrent writes cert.pem and standalone.pem, and key.pem if its change has brought k.
func (s *site) publishCurrent(k *kept, usable []*kept) error {
	if k.invalid || s.has(switchDir) { // tidy has said why an earlier change is unfinished
		return nil
	}
	contents := map[string][]byte{certificateFile: encodeCertificate(k.der()), keyFile: s.keyToSwitchTo(k)}
	if k.standalone != nil {
		contents[standaloneFile] = encodeCertificate(k.standalone)
	} else if old := s.certificateIn(standaloneFile); old != nil && old.standalone != nil && bytes.Equal(old.PublicKey, k.PublicKey) &&
		(old.is(k) || slices.ContainsFunc(usable, old.is)) { // a server may go on using it
		contents[standaloneFile] = encodeCertificate(old.standalone)
	} else if s.has(standaloneFile) { // A server that reads it could not start without it.
		contents[standaloneFile] = contents[certificateFile]
		s.once("Warning: %s has the compact form, until the standalone one can be made.", s.path(standaloneFile))
	}
	if contents[keyFile] == nil {
		return errors.Join(s.derive(standaloneFile, contents[standaloneFile], s.write), s.derive(certificateFile, contents[certificateFile], s.write))
	}
	if err := s.oweReload(); err != nil {
		return err
	}
	if err := s.writeTogether(contents); err != nil {
		return err
	}
	return s.remove(nextKeyFile)
}

// keyToSwitchTo returns k's key if key.pem is to change with cert.pem: it was made for that,
// or the two are a pair that k would part. A key that the owner has put there is no such pair.
func (s *site) keyToSwitchTo(k *kept) []byte {
	if key := s.findKey(k.PublicKey, nextKeyFile); key != nil {
		return key
	}
	standing, old := s.standing(), s.certificateIn(certificateFile)
	if standing == nil || standing.Key+standing.PublicKey+standing.Certificate != "" || s.unverified ||
		old == nil || bytes.Equal(old.PublicKey, k.PublicKey) || s.findKey(old.PublicKey, keyFile) == nil {
		return nil
	}
	return s.keyOf(k.Certificate)
}

// publishPrevious writes the older certificate that clients who are behind can check.
// That is not the last but one, if a site was renewed twice in a day.
func (s *site) publishPrevious(all, usable []*kept, current *kept, now time.Time) error {
	older := only(usable, func(k *kept) bool { return newestFirst(k, current) > 0 })
	if len(older) > 0 {
		i := slices.IndexFunc(older, func(k *kept) bool { return k.widelyKnown(now) })
		if i < 0 {
			i = len(older) - 1
		}
		return s.derive(previousFile, encodeCertificate(older[i].der()), s.write)
	}
	if old := s.certificateIn(previousFile); slices.ContainsFunc(all, func(k *kept) bool { return k.revoked && old.is(k) }) {
		return s.derive(previousFile, nil, nil)
	}
	if old, _ := os.ReadFile(s.path(previousFile)); endOfKey.Match(old) { // as earlier releases copied it
		return s.derive(previousFile, certificatesOf(old), s.write)
	}
	return nil
}

// certificatesOf returns a file's certificates in PEM, without the key that it may have too.
func certificatesOf(data []byte) (text []byte) {
	blocks, _ := userfile.Blocks(data, "CERTIFICATE")
	for _, block := range blocks {
		if _, err := userfile.PrivateKey(block.Bytes); err != nil { // DER does not say what it is
			text = append(text, encodeCertificate(block.Bytes)...)
		}
	}
	return text
}
