package acme

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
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

// A binding holds while its customer has the key that made it.
type binding struct{ customer, key string }

func (o Override) binding() binding {
	sum := sha256.Sum256(append([]byte("lantern customer\x00"), o.macKey()...))
	return binding{o.Customer, hex.EncodeToString(sum[:16])}
}

// bindings has the accounts of this operator's customers, and a file with a line "ACCOUNT CUSTOMER" for each.
// A line "key CUSTOMER HASH" names the key of those that follow, and the first also of those before it.
// It is safe for concurrent use.
type bindings struct {
	disk      disk.Disk
	path      string
	customers sync.Map // of binding, by account

	writing sync.Mutex
	size    int64               // of the whole lines
	keys    map[string]string   // the latest, by customer
	keyless map[string][]string // accounts that precede their customer's first key
	unsaved string              // lines of keys
}

func openBindings(d disk.Disk, dir string) (*bindings, error) {
	b := &bindings{disk: d, path: filepath.Join(dir, "customers"), keys: map[string]string{}, keyless: map[string][]string{}}
	data, err := os.ReadFile(b.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	b.size = int64(bytes.LastIndexByte(data, '\n') + 1)
	for line := range strings.Lines(string(data[:b.size])) {
		switch fields := strings.Fields(line); {
		case len(fields) == 3:
			b.noteKey(binding{fields[1], fields[2]})
		case len(fields) == 2:
			to := binding{fields[1], b.keys[fields[1]]}
			if b.customers.Store(fields[0], to); to.key == "" {
				b.keyless[to.customer] = append(b.keyless[to.customer], fields[0])
			}
		}
	}
	return b, nil
}

func (b *bindings) noteKey(to binding) {
	for _, account := range b.keyless[to.customer] {
		b.customers.CompareAndSwap(account, binding{customer: to.customer}, to)
	}
	delete(b.keyless, to.customer)
	b.keys[to.customer] = to.key
}

// of returns the zero binding for an account that is nobody's.
func (b *bindings) of(account string) binding {
	stored, _ := b.customers.Load(account)
	to, _ := stored.(binding)
	return to
}

// adopt takes the accounts that an earlier release bound to be under their customer's present key.
func (b *bindings) adopt(to binding) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.keyless[to.customer] == nil {
		return nil
	}
	b.useKey(to)
	return b.save("")
}

// bind returns once the disk has it.
func (b *bindings) bind(account string, to binding) error {
	if b.of(account) == to {
		return nil
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	b.useKey(to)
	if err := b.save(account + " " + to.customer + "\n"); err != nil {
		return err
	}
	b.customers.Store(account, to)
	return nil
}

func (b *bindings) useKey(to binding) {
	if b.keys[to.customer] != to.key {
		b.noteKey(to)
		b.unsaved += "key " + to.customer + " " + to.key + "\n"
	}
}

func (b *bindings) save(line string) error {
	f, err := b.disk.Open(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, err := f.WriteAt([]byte(b.unsaved+line), b.size)
	if err = errors.Join(err, f.Sync(), f.Close(), b.disk.SyncDir(filepath.Dir(b.path))); err != nil {
		return err
	}
	b.size, b.unsaved = b.size+int64(n), ""
	return nil
}
