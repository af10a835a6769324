package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"github.com/lantern-trust/lantern/request"
)

// A file has one batch's list, and never changes. It is a run of sections, a
// table of them, and a trailer. Integers are big-endian.
//
//	sections  the list's header
//	          for each page: the page, then its requests in groupsPerPage groups
//	          the index's buckets
//	          in v2, which has thin pages: the names of the pages as they are here
//	table     for each section: offset(8) size(4) checksum(4)
//	trailer   "lantern outcomes v1\n" or v2, pages(4) bucket bits(4) multiplier(8) checksum(4)
//
//	group     for each request: size(4) request, with an empty proof; or only a size of 0, see sparing
//	bucket    for each outcome: hash of its ID(4) page(4) line(2)
//
// A checksum is a CRC-32C that starts from the batch's and the section's numbers,
// so that neither zeros nor another section's bytes pass. A look-up reads and
// checks a few sections, and keeps nothing in memory.
const (
	magic       = "lantern outcomes v1\n"
	thinMagic   = "lantern outcomes v2\n"
	trailerSize = len(magic) + 20
	rowSize     = 16
	cellSize    = 10

	groupsPerPage = 16
	// maxSection is over the largest header, page and group.
	maxSection = 16 << 20
)

func checksum(batch uint64, section int, data []byte) uint32 {
	return crc32.Update(uint32(batch)*0x9e3779b1+uint32(section)+1, crc32.MakeTable(crc32.Castagnoli), data)
}

// A layout is what the trailer says.
type layout struct {
	pages      int
	bucketBits int
	// multiplier comes from the list's hash, so that owners cannot aim their IDs
	// at one bucket.
	multiplier uint64
	thin       bool
}

const headerSection, trailerSection = 0, -2

func pageSection(page int) int { return 1 + page*(1+groupsPerPage) }

func (l layout) namesSection() int { return pageSection(l.pages) + 1<<l.bucketBits }

func (l layout) sections() int {
	if l.thin {
		return l.namesSection() + 1
	}
	return l.namesSection()
}

func (l layout) hash(id request.ID) uint32 {
	return uint32(binary.BigEndian.Uint64(id[len(id)-8:]) * l.multiplier >> 32)
}

func (l layout) bucket(hash uint32) int { return int(uint64(hash) >> (32 - l.bucketBits)) }

// A file is an open list. Its methods fail with ErrDamaged if it is bad.
type file struct {
	*os.File
	layout
	batch uint64
	table int64 // its offset
}

func openFile(dir string, batch uint64) (*file, error) { return openPath(pathOf(dir, batch), batch) }

func openPath(path string, batch uint64) (_ *file, err error) {
	f := &file{batch: batch}
	if f.File, err = os.Open(path); err != nil {
		return nil, err
	}
	if err := f.readTrailer(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *file) readTrailer() error {
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	trailer, err := f.read(size-int64(trailerSize), trailerSize)
	if err != nil {
		return err
	}
	body, fields := trailer[:trailerSize-4], trailer[len(magic):]
	f.thin = string(trailer[:len(magic)]) == thinMagic
	if !f.thin && string(trailer[:len(magic)]) != magic || binary.BigEndian.Uint32(fields[16:]) != checksum(f.batch, trailerSection, body) {
		return f.damage("its end is bad or missing")
	}
	f.pages, f.bucketBits = int(binary.BigEndian.Uint32(fields)), int(binary.BigEndian.Uint32(fields[4:]))
	f.multiplier = binary.BigEndian.Uint64(fields[8:])
	if f.bucketBits > 32 {
		return f.damage("its index is too large")
	}
	f.table = size - int64(trailerSize+f.sections()*rowSize)
	return nil
}

func (f *file) damage(format string, args ...any) error {
	return fmt.Errorf("%s is %w: %s", f.Name(), ErrDamaged, fmt.Sprintf(format, args...))
}

func (f *file) read(offset int64, size int) ([]byte, error) {
	if offset < 0 || size > maxSection {
		return nil, f.damage("it has no %d bytes at %d", size, offset)
	}
	data := make([]byte, size)
	_, err := f.ReadAt(data, offset)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EINVAL) {
		return nil, f.damage("%d bytes at %d: %v", size, offset, err)
	}
	return data, err
}

func (f *file) section(i int) ([]byte, error) {
	row, err := f.read(f.table+int64(i)*rowSize, rowSize)
	if err != nil {
		return nil, err
	}
	data, err := f.read(int64(binary.BigEndian.Uint64(row)), int(binary.BigEndian.Uint32(row[8:])))
	if err == nil && checksum(f.batch, i, data) != binary.BigEndian.Uint32(row[12:]) {
		return nil, f.damage("section %d has a wrong checksum", i)
	}
	return data, err
}

// names returns the section with the names of the pages.
func (f *file) names() ([]byte, error) {
	if !f.thin {
		return nil, errors.New("the list has no thin pages")
	}
	return f.section(f.namesSection())
}

// checkFile reads a whole list.
func checkFile(dir string, batch uint64) error { return checkPath(pathOf(dir, batch), batch) }

func checkPath(path string, batch uint64) error {
	f, err := openPath(path, batch)
	if err != nil {
		return err
	}
	defer f.Close()
	for i := range f.sections() {
		if _, err := f.section(i); err != nil {
			return err
		}
	}
	return nil
}
