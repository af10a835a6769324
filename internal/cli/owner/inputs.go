package owner

import (
	"cmp"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// read checks all that the user gave, and names the directory if the user did
// not. It creates nothing.
func (j *Job) read(out *printer) (s *settings, err error) {
	s = &settings{Names: slices.Clone(j.Names), Challenge: j.Challenge, NewKey: j.NewKey, Reload: j.Reload}
	if err := s.pin(); err != nil {
		return nil, err
	}
	if s.Key, err = pinKey(j.Key); err != nil {
		return nil, err
	}
	if s.Account, err = pinKey(j.Account); err != nil {
		return nil, err
	}
	if j.CSR != "" {
		csr, err := userfile.Load(j.CSR, parseCSR)
		if err != nil {
			return nil, err
		}
		names, unused := namesOf(csr)
		if len(unused) > 0 {
			out.printf("Note: a certificate has only DNS names, so it will not have the CSR's %q.", unused)
		}
		s.PublicKey, s.Names = base64.StdEncoding.EncodeToString(csr.RawSubjectPublicKeyInfo), append(s.Names, names...)
	}
	if j.NamesFile != "" {
		listed, err := userfile.Load(j.NamesFile, userfile.Names)
		if err != nil {
			return nil, err
		}
		s.Names = append(s.Names, listed...)
	}
	if len(s.Names) == 0 {
		return nil, errors.New("no names: give them as arguments, in --names-file or in --csr")
	}
	j.Dir = dirFor(j.Dir, s.Names[0])
	return s, s.check()
}

// dirFor returns the directory that the user gave, or else one for a site's first name.
func dirFor(given, typed string) string {
	name, _ := userfile.Name(typed) // settings.check reports the error
	return cmp.Or(given, strings.Replace(name, "*", "_", 1))
}

// pinKey checks a key file, if one is given, and returns a path for renewals.
func pinKey(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	if _, err := userfile.Load(path, userfile.PrivateKey); err != nil {
		return "", err
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file, and renewals must read the key again: save it in one", path)
	}
	return filepath.Abs(path)
}

func parseCSR(data []byte) (*x509.CertificateRequest, error) {
	csr, err := userfile.CSR(data)
	if err != nil {
		return nil, err
	}
	// The signature is checked only to catch damage, and Go knows no ML-DSA.
	if err := csr.CheckSignature(); err != nil && !errors.Is(err, x509.ErrUnsupportedAlgorithm) {
		return nil, fmt.Errorf("the CSR's signature does not verify: %w", err)
	}
	for _, e := range csr.Extensions {
		var names []asn1.RawValue
		var constraints struct {
			IsCA bool `asn1:"optional"`
		}
		switch e.Id.String() {
		case "2.5.29.17": // subjectAltName
			if _, err := asn1.Unmarshal(e.Value, &names); err != nil || len(names) != len(csr.DNSNames) {
				return nil, errors.New("the CSR lists an IP address, an e-mail address or the like, and only DNS names can be certified")
			}
		case "2.5.29.19": // basicConstraints
			if _, err := asn1.Unmarshal(e.Value, &constraints); err != nil || constraints.IsCA {
				return nil, errors.New("the CSR asks for a CA's certificate, and only servers' are issued")
			}
		case "1.3.6.1.5.5.7.1.24":
			return nil, errors.New("the CSR asks for OCSP Must-Staple, and there is no OCSP")
		}
	}
	return csr, nil
}

// namesOf returns the names that a CSR asks for, and the rest of its subject. A
// common name is one of the names, unless it reads as a title, like "My Shop".
func namesOf(csr *x509.CertificateRequest) (names, unused []string) {
	names = slices.Clone(csr.DNSNames)
	for _, attribute := range csr.Subject.Names {
		value := fmt.Sprint(attribute.Value)
		if attribute.Type.String() == "2.5.4.3" && strings.Contains(value, ".") && !strings.Contains(strings.TrimSpace(value), " ") {
			names = append(names, value)
		} else {
			unused = append(unused, value)
		}
	}
	return names, unused
}
