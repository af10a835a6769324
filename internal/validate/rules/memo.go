package rules

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// A memo remembers keys that have passed a test, until others take their places. It is
// safe for concurrent use.
type memo struct {
	mu    sync.Mutex
	marks [][16]byte // the end of a key's hash, in the place that its start gives
}

func (m *memo) place(key []byte) (place *[16]byte, mark [16]byte) {
	sum := sha256.Sum256(key)
	return &m.marks[binary.BigEndian.Uint32(sum[:])%uint32(len(m.marks))], [16]byte(sum[16:])
}

func (m *memo) has(key []byte) bool {
	place, mark := m.place(key)
	m.mu.Lock()
	defer m.mu.Unlock()
	return *place == mark
}

func (m *memo) add(key []byte) {
	place, mark := m.place(key)
	m.mu.Lock()
	defer m.mu.Unlock()
	*place = mark
}

func (m *memo) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.marks)
}

// A KeyTest is [Key], and remembers those that have lately passed. A front door sees each
// key several times, and a host's account comes with all its sites. It is safe for concurrent use.
type KeyTest struct{ passed memo }

// NewKeyTest returns a KeyTest that remembers no key.
func NewKeyTest() *KeyTest { return &KeyTest{memo{marks: make([][16]byte, 1<<16)}} }

// Check is [Key].
func (t *KeyTest) Check(spki []byte) error {
	if len(spki) <= maxKeySize && t.passed.has(spki) {
		return nil
	}
	err := Key(spki)
	if err == nil {
		t.passed.add(spki)
	}
	return err
}
