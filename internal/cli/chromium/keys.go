package chromium

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// Chromium can refuse serial numbers in any quantity, but only some 1,400 keys. So the
// entries that have a compromised key must be found in the log. The profile keeps a
// digest of every live entry's key, so that each batch is read once, and not again
// for each new key.
//
// A batch's file is a salt, the digests in order, and a checksum of the batch's head
// and those. Without the salt, one could make and list a key with another's digest.
const saltSize, digestSize = 16, 8

func digest(salt []byte, key mtc.Hash) [digestSize]byte {
	var message [saltSize + mtc.HashSize]byte
	copy(message[copy(message[:], salt):], key[:])
	sum := sha256.Sum256(message[:])
	return [digestSize]byte(sum[:])
}

func checksum(head mtc.Subtree, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(head.Hash[:]), crc32.IEEETable, data)
}

// A digests is a batch's file in the making.
type digests []byte

func newDigests(head mtc.Subtree) digests {
	size := saltSize + int(head.Size())*digestSize
	d := make(digests, size, size+crc32.Size)
	rand.Read(d[:saltSize])
	return d
}

// set takes the keys of the entries from a place on. Calls for different entries may run at once.
func (d digests) set(first int, keys []mtc.Hash) {
	for i, key := range keys {
		*(*[digestSize]byte)(d[saltSize+(first+i)*digestSize:]) = digest(d[:saltSize], key)
	}
}

func (d digests) finish(head mtc.Subtree) []byte {
	return binary.BigEndian.AppendUint32(d, checksum(head, d))
}

// match returns the entries of a batch that have one of the keys, or false if data is
// not that batch's file.
func match(head mtc.Subtree, data []byte, keys []mtc.Hash) (found []revocation.Range, ok bool) {
	end := saltSize + int(head.Size())*digestSize
	if len(data) != end+crc32.Size || binary.BigEndian.Uint32(data[end:]) != checksum(head, data[:end]) {
		return nil, false
	}
	wanted := make(map[[digestSize]byte]bool, len(keys))
	for _, key := range keys {
		wanted[digest(data[:saltSize], key)] = true
	}
	index := head.Start
	for d := range slices.Chunk(data[saltSize:end], digestSize) {
		if wanted[[digestSize]byte(d)] {
			found = append(found, revocation.One(index))
		}
		index++
	}
	return found, true
}

// compromised returns the live entries whose key is listed. It reads nothing while no
// key is.
func (p *Profile) compromised(ctx context.Context, view window.View) (found []revocation.Range, _ error) {
	w, keys := view[0], view[0].Revoked().Keys()
	p.dropDigests(w.First())
	var unread []uint64
	for n := w.First(); n <= w.Number && len(keys) > 0; n++ {
		head, _ := w.Batch(n)
		data, _ := os.ReadFile(p.digestsPath(n)) // one that is absent or damaged is made again
		more, ok := match(head, data, keys)
		if found = append(found, more...); !ok && head.Size() > 0 {
			unread = append(unread, n)
		}
	}
	switch {
	case len(unread) == 0:
		return found, nil
	case p.Log == nil:
		return nil, fmt.Errorf("a key is listed as compromised, so the entries of batch %d must be read, and there is no source to ask", unread[0])
	}
	making := make(map[uint64]*func() digests, len(unread))
	for _, n := range unread {
		head, _ := w.Batch(n)
		making[n] = new(sync.OnceValue(func() digests { return newDigests(head) }))
	}
	err := p.Log.Keys(ctx, view, unread, func(n uint64, first int, all []mtc.Hash) { (*making[n])().set(first, all) }, func(n uint64) error {
		head, _ := w.Batch(n)
		data := (*making[n])().finish(head)
		*making[n] = nil // or every batch would stay in memory
		more, _ := match(head, data, keys)
		found = append(found, more...)
		p.Progress(slices.Index(unread, n)+1, len(unread))
		return writeFile(p.digestsPath(n), data)
	})
	return found, err
}

func (p *Profile) digestsPath(n uint64) string {
	return filepath.Join(p.own("keys"), strconv.FormatUint(n, 10))
}

// dropDigests removes the files of the batches before first. Failing only wastes space.
func (p *Profile) dropDigests(first uint64) {
	files, _ := os.ReadDir(p.own("keys"))
	for _, f := range files {
		if n, err := strconv.ParseUint(f.Name(), 10, 64); err == nil && n < first {
			_ = os.Remove(p.digestsPath(n))
		}
	}
}
