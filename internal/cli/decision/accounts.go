package decision

import (
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An accountBook reads the ACME accounts in a data directory, which it opens when first asked. It is an [account.Keys].
type accountBook struct {
	policy *policy.Policy
	dir    *datadir.Dir

	ending.Table
	account.Records
	opened []io.Closer
}

// use runs a look-up. The operator may be running, and remove a file, so it opens the stores again after a failure.
func (b *accountBook) use(lookUp func() error) (err error) {
	for range 3 {
		if err = b.open(); err == nil {
			if err = lookUp(); err == nil {
				return nil
			}
		}
		b.close()
	}
	return fmt.Errorf("reading the accounts: %w", err)
}

func (b *accountBook) open() error {
	if b.opened != nil {
		return nil
	}
	endings, err := kv.OpenSnapshot(b.dir.Endings)
	if err != nil {
		return err
	}
	b.opened = append(b.opened, endings)
	records, err := accountstore.OpenSnapshot(b.dir.ACME)
	if err != nil {
		return err
	}
	b.opened, b.Records = append(b.opened, records), records
	b.Table, err = slicehost.EndingsIn(b.policy, endings)
	return err
}

func (b *accountBook) close() {
	for _, store := range b.opened {
		_ = store.Close() // It was only read.
	}
	b.opened = nil
}

// keysOf returns the thumbprints of all the keys that an account has had. It takes its URL, a thumbprint, or a key's file.
func (b *accountBook) keysOf(typed string) ([]string, error) {
	thumbprint, ok := ending.IDOf(typed)
	if !ok {
		thumbprint, ok = ending.IDOf("https://door" + ending.PathAccount + typed)
	}
	if _, absent := os.Stat(typed); !ok && absent != nil {
		return nil, fmt.Errorf("%.200q is not an account's URL, its ID, or a file with its key", typed)
	} else if !ok {
		key, err := userfile.Load(typed, userfile.PublicKey)
		if err == nil {
			thumbprint, err = request.Thumbprint(key)
		}
		if err != nil {
			return nil, err
		}
	}
	var a account.Account
	err := b.use(func() (err error) { a, err = account.ByKey(b, thumbprint); return err })
	return a.Thumbprints(), err
}

// writeContacts writes a line for each account that has had one of some keys: its ID, its entries, and its contacts.
func (b *accountBook) writeContacts(w io.Writer, signers map[string]uint64) error {
	entries := map[string]uint64{}
	for thumbprint, count := range signers {
		var id string
		if err := b.use(func() (err error) { id, err = ending.AccountOf(b, thumbprint); return err }); err != nil {
			return err
		}
		entries[id] += count
	}
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		var record account.Record
		err := b.use(func() error {
			a, err := account.ByKey(b, id)
			if err == nil {
				record, err = account.ContactsOf(b, &a)
			}
			return err
		})
		if err == nil {
			_, err = fmt.Fprintf(w, "%s\t%d\t%s\n", id, entries[id], printable(strings.Join(record.Contacts.URLs, " ")))
		}
		if err != nil {
			return fmt.Errorf("account %s: %w", id, err)
		}
	}
	return nil
}

// printable is for what an owner has chosen.
func printable(text string) string { return request.Printable(text, math.MaxInt) }
