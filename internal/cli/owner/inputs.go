package owner

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/request"
)

// readInputs reads and checks all that the user gave. It creates nothing.
func (r *run) readInputs() (err error) {
	if r.Operator != 0 && r.Policy.Operator(r.Operator) == nil {
		return fmt.Errorf("the policy has no operator %d; it has %v", r.Operator, r.Policy.Members())
	}
	if err := r.readSubject(); err != nil {
		return err
	}
	if err := r.readNames(); err != nil {
		return err
	}
	if r.Account != "" {
		r.account, err = userfile.Load(r.Account, userfile.PrivateKey)
	}
	return err
}

// lockDir makes the directory if need be, and keeps other runs out of it. Two at
// once could each make a key, or drop the other's request.
func (r *run) lockDir() (io.Closer, error) {
	if err := os.MkdirAll(r.Dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := datadir.Lock(r.Dir)
	if errors.Is(err, datadir.ErrLocked) {
		return nil, fmt.Errorf("another lantern request is using %s: wait for it, stop it, or give this one its own --out", r.Dir)
	}
	return lock, err
}

// readSubject reads the key to certify, if the user gave one.
func (r *run) readSubject() error {
	switch {
	case r.CSR != "":
		csr, err := userfile.Load(r.CSR, parseCSR)
		if err != nil {
			return err
		}
		r.subject, r.Names = csr.RawSubjectPublicKeyInfo, slices.Concat(r.Names, csr.DNSNames)
		if len(r.Names) == 0 && r.NamesFile == "" && csr.Subject.CommonName != "" {
			r.Names = []string{csr.Subject.CommonName}
		}
	case r.Key != "":
		key, err := userfile.Load(r.Key, userfile.PrivateKey)
		if err != nil {
			return err
		}
		r.subject, err = x509.MarshalPKIXPublicKey(key.Public())
		return err
	}
	return nil
}

func parseCSR(data []byte) (*x509.CertificateRequest, error) {
	csr, err := userfile.CSR(data)
	if err != nil {
		return nil, err
	}
	if len(csr.IPAddresses)+len(csr.EmailAddresses)+len(csr.URIs) > 0 {
		return nil, errors.New("the CSR lists an IP address, an e-mail address or a URI, and only DNS names can be certified")
	}
	// The signature is checked only to catch damage, and Go knows no ML-DSA.
	if err := csr.CheckSignature(); err != nil && !errors.Is(err, x509.ErrUnsupportedAlgorithm) {
		return nil, fmt.Errorf("the CSR's signature does not verify: %w", err)
	}
	return csr, nil
}

// readNames gathers the names, and names the directory if the user did not.
func (r *run) readNames() error {
	for _, typed := range r.Names {
		name, err := userfile.Name(typed)
		if err != nil {
			return err
		}
		r.names = append(r.names, name)
	}
	if r.NamesFile != "" {
		listed, err := userfile.Load(r.NamesFile, userfile.Names)
		if err != nil {
			return err
		}
		r.names = append(r.names, listed...)
	}
	if len(r.names) == 0 {
		return errors.New("no names: give them as arguments, in --names-file or in --csr")
	}
	r.Dir = cmp.Or(r.Dir, strings.Replace(r.names[0], "*", "_", 1))
	if r.names = slices.Compact(slices.Sorted(slices.Values(r.names))); len(r.names) > request.MaxNames {
		return fmt.Errorf("%d names: a certificate holds at most %d", len(r.names), request.MaxNames)
	}
	if strings.HasPrefix(r.names[0], "*.") && r.Solver.Method() != request.DNS01 { // wildcards sort first
		return fmt.Errorf("%s: a wildcard can be validated only through DNS: use --dns-hook", r.names[0])
	}
	return nil
}

// useOwnKeys takes from the directory the keys that the user did not give.
func (r *run) useOwnKeys() (err error) {
	if r.account == nil {
		if r.account, err = r.ownKey(accountFile); err != nil {
			return err
		}
	}
	if r.subject == nil {
		key, err := r.ownKey(keyFile)
		if err != nil {
			return err
		}
		if r.subject, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
			return err
		}
	}
	account, err := x509.MarshalPKIXPublicKey(r.account.Public())
	if bytes.Equal(account, r.subject) {
		return errors.New("the certificate's key is the account key: use two different keys")
	}
	return err
}

// ownKey reads one of the directory's keys, or makes it if there is no such file.
func (r *run) ownKey(file string) (crypto.Signer, error) {
	path := r.path(file)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return userfile.Load(path, userfile.PrivateKey)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := writeFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600); err != nil {
		return nil, err
	}
	r.progress.printf("Made a P-256 key, %s.", path)
	return key, nil
}
