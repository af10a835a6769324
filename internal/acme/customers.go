package acme

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// customerIn returns the override that a registration's external account binding earns (RFC 8555, section 7.3.4).
func (s *Server) customerIn(c *call, binding json.RawMessage) (*Override, error) {
	if len(binding) == 0 || string(binding) == "null" {
		return nil, nil
	}
	signed, err := jose.ParseSignedJSON(string(binding), []jose.SignatureAlgorithm{jose.HS256, jose.HS384, jose.HS512})
	if err != nil {
		return nil, malformed("the external account binding (EAB) must be a JWS with HS256, HS384 or HS512")
	}
	header := signed.Signatures[0].Protected
	customer, known := s.limits.rates.Load().customers[header.KeyID]
	payload, err := signed.Verify(customer.macKey())
	if !known || err != nil {
		return nil, unauthorized("this operator has no external account %.64q with that key; check both, or leave out the binding (EAB), which only raises limits", header.KeyID)
	}
	if key, _ := jws.ParseKey(payload); !bytes.Equal(key, c.message.Key) || header.ExtraHeaders["url"] != c.message.URL || header.Nonce != "" {
		return nil, malformed(`the external account binding (EAB) must have the account's key as its payload, this call's "url", and no "nonce"`)
	}
	return &customer, nil
}

// bindings has the accounts of this operator's customers, and a file with a line for each. It is safe for concurrent use.
type bindings struct {
	disk      disk.Disk
	path      string
	customers sync.Map // by account

	writing sync.Mutex
	size    int64 // of the whole lines
}

func openBindings(d disk.Disk, dir string) (*bindings, error) {
	b := &bindings{disk: d, path: filepath.Join(dir, "customers")}
	data, err := os.ReadFile(b.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	b.size = int64(bytes.LastIndexByte(data, '\n') + 1)
	for line := range strings.Lines(string(data[:b.size])) {
		if fields := strings.Fields(line); len(fields) == 2 {
			b.customers.Store(fields[0], fields[1])
		}
	}
	return b, nil
}

// customerOf returns "" for an account that is nobody's.
func (b *bindings) customerOf(account string) string {
	stored, _ := b.customers.Load(account)
	customer, _ := stored.(string)
	return customer
}

// bind returns once the disk has it.
func (b *bindings) bind(account, customer string) error {
	if b.customerOf(account) == customer {
		return nil
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	f, err := b.disk.Open(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, err := f.WriteAt([]byte(account+" "+customer+"\n"), b.size)
	if err = errors.Join(err, f.Sync(), f.Close(), b.disk.SyncDir(filepath.Dir(b.path))); err != nil {
		return err
	}
	b.size += int64(n)
	b.customers.Store(account, customer)
	return nil
}
