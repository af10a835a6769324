package account

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// Limits on contacts.
const (
	MaxContacts    = 10
	MaxContactSize = 320
)

// PathNewAccount is signed by clients and checked by every operator, so it is a format.
const PathNewAccount = "/acme/new-account"

// clockSlack is how far the clock of the door that issued a nonce may be ahead.
const clockSlack = time.Minute

// Contacts are those that one key has given. They are in that key's record, so any operator can check them without the log.
type Contacts struct {
	URLs []string
	// Signed is the owner's call. IsUpdate says that it is no registration, and Date is that of its nonce, in Unix seconds.
	Signed   []byte
	IsUpdate bool
	Date     int64
	// Revision is for contacts from an earlier release, which have no signature. It is zero if they are one peer's word.
	Revision uint64
}

// ReadContacts checks that a key has signed a registration, or an update of an account, and returns its contacts.
func ReadContacts(key, signed []byte) (Contacts, error) {
	if len(signed) > ending.MaxSigned {
		return Contacts{}, fmt.Errorf("a request with contacts has at most %d bytes", ending.MaxSigned)
	}
	m, err := jws.Parse(signed)
	if err != nil {
		return Contacts{}, err
	}
	payload, err := m.Verify(key)
	if err != nil {
		return Contacts{}, err
	}
	var in struct {
		Contact            []string
		OnlyReturnExisting bool
	}
	_, isUpdate := ending.IDOf(m.URL)
	if json.Unmarshal(payload, &in) != nil || in.Contact == nil || !isUpdate && (in.OnlyReturnExisting || !strings.HasSuffix(m.URL, PathNewAccount)) {
		return Contacts{}, errors.New("the request neither registers an account nor changes its contacts")
	}
	if len(in.Contact) > MaxContacts || slices.ContainsFunc(in.Contact, func(url string) bool { return len(url) > MaxContactSize }) {
		return Contacts{}, errors.New("the contacts are too many or too long")
	}
	_, _, date := jws.SplitNonce(m.Nonce)
	return Contacts{URLs: in.Contact, Signed: signed, IsUpdate: isUpdate, Date: max(date.Unix(), 0)}, nil
}

// rank puts a registration below what an earlier release stored, or a liar could undo that with the owner's first call.
func (c *Contacts) rank() int {
	switch {
	case c.IsUpdate:
		return 3
	case c.Revision > 0:
		return 2
	case c.Signed != nil:
		return 1
	}
	return 0
}

// Beats reports whether contacts replace others of the same key. Of two updates the later stands. Of two
// registrations the earlier does, since a client that registers again changes nothing (RFC 8555, section 7.3.1).
func (c *Contacts) Beats(other *Contacts) bool {
	byDate := cmp.Compare(c.Date, other.Date)
	if !c.IsUpdate {
		byDate = -byDate
	}
	return cmp.Or(cmp.Compare(c.rank(), other.rank()), byDate, cmp.Compare(c.Revision, other.Revision), bytes.Compare(c.Signed, other.Signed)) > 0
}

// Update reports whether contacts are an update of an account. Their key may have signed them for an account of its own, before a change took it.
func (c *Contacts) Update(account string) bool {
	m, err := jws.Parse(c.Signed)
	if err != nil {
		return false
	}
	id, _ := ending.IDOf(m.URL)
	return id == account
}

// ContactsOf returns the record that has an account's contacts: that of its newest key that has updated them, or else its first.
func ContactsOf(records Records, a *Account) (Record, error) {
	for _, change := range slices.Backward(a.Changes) {
		if r, err := records.Record(change.NextThumbprint); err != nil || r.Contacts.Update(a.ID) {
			return r, err
		}
	}
	return records.Record(a.ID)
}

func (c *Contacts) write(w *wire.Writer) {
	writeURLs(w, c.URLs)
	if w.Bytes(c.Signed); c.Signed == nil {
		w.U64(c.Revision)
		return
	}
	w.Bool(c.IsUpdate)
	w.U64(uint64(c.Date))
}

func readContacts(in *wire.Reader) Contacts {
	c := Contacts{URLs: readURLs(in), Signed: readField(in, ending.MaxSigned)}
	if c.Signed == nil {
		c.Revision = in.U64()
	} else {
		c.IsUpdate, c.Date = in.Bool(), int64(in.U64())
	}
	return c
}

func writeURLs(w *wire.Writer, urls []string) {
	w.U32(len(urls))
	for _, url := range urls {
		w.Bytes([]byte(url))
	}
}

func readURLs(in *wire.Reader) (urls []string) {
	for range in.Count(MaxContacts) {
		urls = append(urls, string(in.Raw(in.Count(MaxContactSize))))
	}
	return urls
}
