package owner

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/request"
)

const settingsHeader = "# How `lantern renew` renews this certificate. You may edit this.\n"

// settings are all that it takes to ask for a site's certificate again. Relative
// paths start from the site's directory.
type settings struct {
	Names []string `toml:"names"`
	// Either the site answers a Challenge, or another program keeps its newest
	// certificate in the file Certificate, and that one's key in Key.
	Challenge
	Certificate string `toml:"certificate,omitempty"`
	// At most one of Key and PublicKey is set. With neither, the key is the
	// directory's own, and NewKey replaces it at each renewal.
	Key       string `toml:"key,omitempty"`
	PublicKey string `toml:"public_key,omitempty"` // base64 of a SubjectPublicKeyInfo
	NewKey    bool   `toml:"new_key,omitempty"`
	Account   string `toml:"account,omitempty"`
	Reload    string `toml:"reload,omitempty"` // for the shell
	// Ordinary names the files of another CA's certificate. Only the owner writes it, and only servers read it.
	Ordinary []string `toml:"ordinary,omitempty"`
}

func parseSettings(data []byte) (*settings, error) {
	s := new(settings)
	if err := tomlfile.Decode(data, s); err != nil {
		return nil, err
	}
	if s.ways()+min(len(s.Certificate), 1) != 1 {
		return nil, errors.New("exactly one of standalone, webroot, dns_hook, dns_persist and certificate must be set")
	}
	if _, err := base64.StdEncoding.DecodeString(s.PublicKey); err != nil {
		return nil, fmt.Errorf("public_key: %w", err)
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

// check refuses settings that cannot work, and puts the names in a request's form.
func (s *settings) check() (err error) {
	for i, typed := range s.Names {
		if s.Names[i], err = userfile.Name(typed); err != nil {
			return err
		}
	}
	slices.Sort(s.Names)
	s.Names = slices.Compact(s.Names)
	switch {
	case len(s.Names) == 0:
		return errors.New("no names")
	case len(s.Names) > request.MaxNames:
		return fmt.Errorf("%d names: a certificate holds at most %d", len(s.Names), request.MaxNames)
	case s.Certificate != "" && s.Key == "":
		return errors.New("certificate needs key, the file with its private key")
	case s.Certificate != "" && s.Account != "":
		return errors.New("account has no effect with certificate: the ACME client has its own")
	case strings.HasPrefix(s.Names[0], "*.") && s.DNSHook+s.Certificate == "" && !s.DNSPersist: // wildcards sort first
		return fmt.Errorf("%s: a wildcard can be validated only through DNS: use --dns-hook", s.Names[0])
	case s.DNSWait != nil && s.DNSWait.Duration < 0:
		return fmt.Errorf("the wait for DNS, %v, is negative", s.DNSWait)
	case s.DNSWait != nil && s.DNSWait.Duration > 0 && s.DNSHook == "":
		return errors.New("dns_wait has an effect only with dns_hook")
	case s.DNSParallel != 0 && s.DNSHook == "":
		return errors.New("dns_parallel has an effect only with dns_hook")
	case s.DNSParallel < 0 || s.DNSParallel > client.MaxParallelHooks:
		return fmt.Errorf("dns_parallel is %d: it may be from 1 to %d", s.DNSParallel, client.MaxParallelHooks)
	case s.Key != "" && s.PublicKey != "":
		return errors.New("a key and a CSR's key are both given, and a certificate has one")
	case s.NewKey && s.Key+s.PublicKey != "":
		return errors.New("a new key is asked for, but this site's key came from --key or --csr: only you can replace it")
	}
	return nil
}

func (s *settings) marshal() ([]byte, error) {
	text, err := toml.Marshal(s)
	return append([]byte(settingsHeader), text...), err
}
