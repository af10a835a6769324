package acme

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// bindings has the accounts of this operator's customers, and a file with a line "ACCOUNT CUSTOMER" for each.
// A line "key CUSTOMER HASH" names the key of those that follow, and the first also of those before it.
// Each write ends with a line "#CHECKSUM" of all before it, which earlier releases pass over. It is safe for concurrent use.
type bindings struct {
	disk      disk.Disk
	path      string
	customers sync.Map // of binding, by account

	damaged bool // when it was read

	writing sync.Mutex
	size    int64               // of the whole lines
	sum     uint32              // likewise
	keys    map[string]string   // the latest, by customer
	keyless map[string][]string // accounts that precede their customer's first key
	unsaved string              // lines of keys
}

const damagedSuffix = ".damaged"

func sumLine(sum uint32) string { return fmt.Sprintf("#%08x\n", sum) }

func (to binding) keyLine() string { return "key " + to.customer + " " + to.key + "\n" }

// openBindings sets a copy of a damaged file aside, unless one is there, and goes on with what can be read.
func openBindings(d disk.Disk, dir string, log *slog.Logger) (*bindings, error) {
	b, data, err := readBindings(d, dir)
	if err != nil || !b.damaged {
		return b, err
	}
	if _, err = os.Stat(b.path + damagedSuffix); err != nil {
		err = d.Replace(b.path+damagedSuffix, dir, 0o600, data)
	}
	if err == nil {
		err = b.rewrite()
	}
	log.Error("the file of customers is damaged, so some accounts may have to register again", "file", b.path, "mending_error", err)
	b, _, err = readBindings(d, dir)
	return b, err
}

// CheckCustomers reports damage to the file of customers in a folder, past or present, and changes nothing.
func CheckCustomers(dir string) error {
	b, _, err := readBindings(nil, dir)
	if err != nil {
		return err
	}
	if _, err := os.Stat(b.path + damagedSuffix); err == nil {
		return fmt.Errorf("the file of customers was damaged; look at the disk, then delete %s", b.path+damagedSuffix)
	} else if b.damaged {
		return errors.New("the file of customers is damaged; look at the disk")
	}
	return nil
}

func readBindings(d disk.Disk, dir string) (*bindings, []byte, error) {
	b := &bindings{disk: d, path: filepath.Join(dir, "customers"), keys: map[string]string{}, keyless: map[string][]string{}}
	data, err := os.ReadFile(b.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	b.size = int64(bytes.LastIndexByte(data, '\n') + 1)
	for line := range strings.Lines(string(data[:b.size])) {
		if !b.parse(line) {
			b.damaged = true
			clear(b.keyless) // The line of their key may be what is lost.
		}
		b.sum = crc32.Update(b.sum, crc32.IEEETable, []byte(line))
	}
	return b, data, nil
}

// parse takes a line, and reports whether it is sound.
func (b *bindings) parse(line string) bool {
	switch fields := strings.Fields(line); {
	case len(fields) == 3:
		b.noteKey(binding{fields[1], fields[2]})
	case len(fields) == 2:
		to := binding{fields[1], b.keys[fields[1]]}
		if b.customers.Store(fields[0], to); to.key == "" && !b.damaged {
			b.keyless[to.customer] = append(b.keyless[to.customer], fields[0])
		}
	default:
		return line == sumLine(b.sum)
	}
	return true
}

func (b *bindings) rewrite() error {
	var text []byte
	for account, stored := range b.customers.Range {
		if to := stored.(binding); to.key != "" {
			text = fmt.Appendf(text, "%s%s %s\n", to.keyLine(), account, to.customer)
		}
	}
	return b.disk.Replace(b.path, filepath.Dir(b.path), 0o600, text, []byte(sumLine(crc32.ChecksumIEEE(text))))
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
		b.unsaved += to.keyLine()
	}
}

func (b *bindings) save(line string) error {
	f, err := b.disk.Open(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	text := []byte(b.unsaved + line)
	text = append(text, sumLine(crc32.Update(b.sum, crc32.IEEETable, text))...)
	n, err := f.WriteAt(text, b.size)
	if err = errors.Join(err, f.Truncate(b.size+int64(n)), f.Sync(), f.Close(), b.disk.SyncDir(filepath.Dir(b.path))); err != nil {
		return err
	}
	b.size, b.sum, b.unsaved = b.size+int64(n), crc32.Update(b.sum, crc32.IEEETable, text), ""
	return nil
}
