package owner

import (
	"bytes"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// A traefikStore is Traefik's acme.json, which has all its certificates and keys: its Lantern ones, by each name.
type traefikStore map[string][]*storedPair

type storedPair struct {
	Certificate, Key []byte // PEM
	parsed           *kept
}

// parseTraefikStore returns nil for a file that is not JSON, such as one in PEM.
func parseTraefikStore(data []byte) (traefikStore, error) {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	if !bytes.HasPrefix(data, []byte("{")) {
		return nil, nil
	}
	var resolvers map[string]struct{ Certificates []storedPair }
	if err := json.Unmarshal(data, &resolvers); err != nil {
		return nil, fmt.Errorf("it is JSON, but not a whole store of Traefik's: %w", err)
	}
	store := make(traefikStore)
	for _, resolver := range resolvers {
		for _, pair := range resolver.Certificates {
			der, err := userfile.Certificate(pair.Certificate)
			if err == nil {
				pair.parsed, err = newKept(der)
			}
			if err != nil {
				continue // It is another CA's.
			}
			for _, name := range pair.parsed.Names {
				store[name] = append(store[name], &pair)
			}
		}
	}
	return store, nil
}

// storedFor returns the newest pair for a site, or nil if its client's file is no store.
// A run reads a store once, however many sites share it.
func (s *site) storedFor(by *settings) (newest *storedPair, _ error) {
	path, err := realPath(s.path(by.Certificate))
	if err != nil {
		return nil, err
	}
	read, _ := s.stores.LoadOrStore(path, sync.OnceValues(func() (traefikStore, error) {
		data, err := userfile.ReadView(path) // A thousand certificates are too many for Read.
		if err != nil {
			return nil, err
		}
		return parseTraefikStore(data)
	}))
	store, err := read.(func() (traefikStore, error))()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, pair := range store[by.Names[0]] {
		if covers(pair.parsed.Certificate, by.Names) && (newest == nil || newestFirst(pair.parsed, newest.parsed) < 0) {
			newest = pair
		}
	}
	if store != nil && newest == nil {
		return nil, fmt.Errorf("%s has no Lantern certificate for all of %s", path, strings.Join(by.Names, ", "))
	}
	return newest, nil
}

// givenCertificate returns in DER the one that an installed site's client has now.
func (s *site) givenCertificate(by *settings) ([]byte, error) {
	pair, err := s.storedFor(by)
	if err != nil {
		return nil, err
	} else if pair != nil {
		return userfile.Certificate(pair.Certificate)
	}
	return userfile.Load(s.path(by.Certificate), userfile.Certificate)
}

// givenKey returns the key that the settings name: the owner's, or an ACME client's.
func (s *site) givenKey(by *settings) (crypto.Signer, error) {
	if by.Key == "" {
		return nil, errors.New("no key is given")
	}
	if by.Certificate != "" && s.same(by.Key, by.Certificate) {
		if pair, err := s.storedFor(by); err != nil {
			return nil, err
		} else if pair != nil {
			return userfile.PrivateKey(pair.Key)
		}
	}
	return s.readKey(by.Key)
}
