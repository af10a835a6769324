package archive

import (
	"bufio"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// syncBytes is the most that is written between syncs. One sync of a whole large
// list would hold up the write-ahead log's.
const syncBytes = 8 << 20

// An output makes a file, a section at a time. It keeps its first error for install.
type output struct {
	layout
	batch uint64
	disk  disk.Disk
	file  disk.File
	out   *bufio.Writer
	err   error

	offset, flushed int64
	rows            wire.Writer
}

func newOutput(d disk.Disk, dir string, batch uint64, l layout) *output {
	w := &output{layout: l, batch: batch, disk: d}
	w.file, w.err = d.Open(filepath.Join(dir, disk.TempPrefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	w.out = bufio.NewWriterSize(io.NewOffsetWriter(w.file, 0), min(4<<10<<w.bucketBits, 256<<10))
	return w
}

func (w *output) section(data []byte) {
	number := len(w.rows) / rowSize
	w.rows.U64(uint64(w.offset))
	w.rows.U32(len(data))
	w.rows.U32(int(checksum(w.batch, number, data)))
	w.write(data)
}

func (w *output) write(data []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
	w.offset += int64(len(data))
	if w.err == nil && w.offset-w.flushed > syncBytes {
		w.err, w.flushed = w.file.Sync(), w.offset
	}
}

// install ends the file, and durably puts it in its place.
func (w *output) install(path string) error {
	trailer := wire.Writer(magic)
	if w.thin {
		trailer = wire.Writer(thinMagic)
	}
	trailer.U32(w.pages)
	trailer.U32(w.bucketBits)
	trailer.U64(w.multiplier)
	trailer.U32(int(checksum(w.batch, trailerSection, trailer)))
	w.write(w.rows)
	w.write(trailer)
	if w.err == nil {
		w.err = w.out.Flush()
	}
	if w.err != nil {
		return w.err
	}
	return w.disk.Install(w.file, path)
}

// close leaves nothing behind of a file that was not installed.
func (w *output) close() {
	if w.file != nil {
		_ = w.file.Close() // what matters has been synced
		_ = os.Remove(w.file.Name())
	}
}
