package owner

import (
	"cmp"
	"crypto/x509"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// No certificate of another CA's is destroyed, or goes out of service, for being in a file that lantern writes.

// displacedSuffix ends the name of its copy in keysDir, which also records that it has been seen to.
const displacedSuffix = ".displaced"

// derivedFiles are those that the proxy and Go servers read only until keptDir has a certificate.
var derivedFiles = []string{certificateFile, serverFile, standaloneFile, previousFile}

// foreignChain returns in PEM a file's certificates from other CAs, and the first of them.
func foreignChain(data []byte) (leaf *x509.Certificate, chain []byte) {
	blocks, _ := userfile.Blocks(data, "CERTIFICATE")
	for _, block := range blocks {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil && c.SignatureAlgorithm != x509.UnknownSignatureAlgorithm {
			leaf, chain = cmp.Or(leaf, c), append(chain, encodeCertificate(block.Bytes)...)
		}
	}
	return leaf, chain
}

// isOrdinary reports whether a file has a certificate of another CA's that can be served.
func isOrdinary(data []byte) bool {
	leaf, _ := foreignChain(data)
	return leaf != nil && len(leaf.DNSNames) > 0 && time.Now().Before(leaf.NotAfter)
}

// spareOrdinary saves such a certificate, given the contents of a file, and puts it where servers still find it.
// It does that once, so an owner can take it out of service.
func (f *folder) spareOrdinary(file string, data []byte) error {
	if file != keyFile && !slices.Contains(derivedFiles, file) {
		return nil
	}
	leaf, chain := foreignChain(data)
	saved := filepath.Join(keysDir, shortHash(chain)+displacedSuffix)
	if leaf == nil || f.has(saved) {
		return nil
	}
	wasServed := file != previousFile || !f.has(keptDir) // and is no copy that an earlier release made
	if wasServed && isOrdinary(data) {
		key := f.findKey(leaf.RawSubjectPublicKeyInfo, append([]string{keyFile, savedKeyFile(leaf.RawSubjectPublicKeyInfo)}, derivedFiles...)...)
		if err := f.serveOrdinary(file, slices.Concat(chain, key)); err != nil {
			return err
		}
	}
	if err := f.makeDir(keysDir); err != nil {
		return err
	}
	return errors.Join(f.write(saved, chain), f.sync(keysDir))
}

// serveOrdinary writes ordinaryFile, or a file beside it if that has another certificate.
func (f *folder) serveOrdinary(from string, text []byte) error {
	file := ordinaryFile
	if f.has(file) && !f.holds(file, text) {
		file = "ordinary-" + shortHash(text) + ".pem"
	}
	if err := errors.Join(f.writeSecret(file, text), f.sync("")); err != nil {
		return err
	}
	if f.notes != nil {
		f.notes.printf("Note: %s had another CA's certificate. lantern proxy goes on serving that, from %s.", f.path(from), f.path(file))
	}
	return nil
}

// spareDerived is called before a certificate is kept.
func (f *folder) spareDerived() (err error) {
	if f.has(keptDir) {
		return nil
	}
	for _, file := range derivedFiles {
		data, _ := userfile.Read(f.path(file)) // Whatever replaces it reports the error.
		err = errors.Join(err, f.spareOrdinary(file, data))
	}
	return err
}
