package observe

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// maxLineSize is well above the largest observation that any release has written.
const maxLineSize = 512 << 10

var (
	errBadLine = errors.New("the file has a line that is no observation")
	errCut     = errors.New("the file is damaged: a frame goes on past its end")
)

// ForRequest returns the attempts made for a request, oldest first. It reads one
// batch's files, and may run beside a Writer. With an error, it returns all that
// it could read.
func ForRequest(dir string, id request.ID) ([]Observation, error) {
	inBatch := func(batch uint64) bool { return batch == id.Batch() }
	found, err := search(dir, inBatch, `"request":"`+id.String()+`"`)
	if i := slices.IndexFunc(found, func(o Observation) bool { return o.Name == "" }); i >= 0 {
		link := found[i]
		order, _ := link.Order.MarshalText() // cannot fail
		challenges, orderErr := search(dir, inBatch, `"order":"`+string(order)+`"`)
		for i := range challenges {
			challenges[i].Key = link.Key
		}
		found, err = append(challenges, found...), errors.Join(err, orderErr)
	}
	return slices.DeleteFunc(found, func(o Observation) bool { return o.Name == "" }), err
}

// ForName is like ForRequest for all attempts at a name. It reads every file.
func ForName(dir, name string) ([]Observation, error) {
	quoted, _ := json.Marshal(name) // cannot fail
	return search(dir, func(uint64) bool { return true }, `"name":`+string(quoted))
}

// Failures is like ForRequest for the latest attempts that failed, up to a limit.
// It reads the batches from the newest, until it has enough.
func Failures(dir string, limit int) (found []Observation, err error) {
	files, err := listFiles(dir)
	for _, f := range slices.Backward(slices.CompactFunc(files, func(a, b *file) bool { return a.batch == b.batch })) {
		if len(found) >= limit {
			break
		}
		older, batchErr := search(dir, func(batch uint64) bool { return batch == f.batch }, `"problem":"`)
		found, err = append(older, found...), errors.Join(err, batchErr)
	}
	return found[max(len(found)-limit, 0):], err
}

// search finds the lines that have a member. The same text inside a string
// would have its quotes escaped, so a site cannot plant a match.
func search(dir string, wanted func(batch uint64) bool, member string) ([]Observation, error) {
	return searchFor(dir, wanted, containing([]byte(member)))
}

func containing(text []byte) func(line []byte) bool {
	return func(line []byte) bool { return bytes.Contains(line, text) }
}

// Challenges visits the order and the method of each ACME challenge that has passed, among the orders of one batch.
func Challenges(dir string, batch uint64, visit func(order mtc.Hash, method []byte)) error {
	value := func(line []byte, key string) []byte {
		_, rest, _ := bytes.Cut(line, []byte(key))
		text, _, _ := bytes.Cut(rest, []byte(`"`))
		return text
	}
	_, err := searchFor(dir, func(n uint64) bool { return n == batch }, func(line []byte) bool {
		var order mtc.Hash
		method := value(line, `"method":"`)
		if len(method) > 0 && len(value(line, `"problem":"`)) == 0 && !bytes.Contains(line, []byte(`"caa_only":true`)) && order.UnmarshalText(value(line, `"order":"`)) == nil {
			visit(order, method)
		}
		return false
	})
	return err
}

func searchFor(dir string, wanted func(batch uint64) bool, wants func(line []byte) bool) ([]Observation, error) {
	files, err := listFiles(dir)
	var found []Observation
	for _, f := range files {
		if !wanted(f.batch) {
			continue
		}
		more, fileErr := f.search(dir, wants)
		found = append(found, more...)
		if fileErr != nil && !errors.Is(fileErr, fs.ErrNotExist) {
			err = errors.Join(err, fmt.Errorf("%s: %w", f.path(dir), fileErr))
		}
	}
	slices.SortStableFunc(found, func(a, b Observation) int { return a.Time.Compare(b.Time) })
	return found, err
}

func (f *file) search(dir string, wants func(line []byte) bool) ([]Observation, error) {
	in, err := os.Open(f.path(dir))
	if err != nil {
		return nil, err
	}
	defer in.Close()
	from, to, damage := f.sound(in)
	info, err := in.Stat() // after the mark, which a Writer may move on
	if err != nil {
		return nil, err
	}
	if info.Size() < to && damage == nil {
		damage = fmt.Errorf("the file is damaged: it had %d bytes, and has %d", to, info.Size())
	}
	found, err := scan(io.NewSectionReader(in, from, to-from), wants)
	more, endErr := scanUnmarked(io.NewSectionReader(in, to, max(info.Size()-to, 0)), wants)
	return append(found, more...), cmp.Or(damage, err, endErr)
}

// scanUnmarked is scan for bytes that no mark vouches for. An end that a crash can have left is no error.
func scanUnmarked(in *io.SectionReader, wants func(line []byte) bool) ([]Observation, error) {
	found, err := scan(in, wants)
	switch {
	case errors.Is(err, errCut):
		return found, checkTorn(in)
	case err != nil && !errors.Is(err, errBadLine):
		read, _ := in.Seek(0, io.SeekCurrent) // cannot fail
		if onlyZerosLeft(in) {
			return found, checkZeroed(io.NewSectionReader(in, 0, read), err)
		}
	}
	return found, err
}

// onlyZerosLeft reports whether the last byte that was read, and all after it, are
// zero. A power cut leaves that if a file's length reached the disk before its bytes.
func onlyZerosLeft(in io.ReadSeeker) bool {
	_, err := in.Seek(-1, io.SeekCurrent)
	rest := bufio.NewReader(in)
	for b := byte(0); err == nil && b == 0; {
		b, err = rest.ReadByte()
	}
	return errors.Is(err, io.EOF)
}

// scan reads up to the first frame that fails. A line that it cannot read is an error,
// and hides no other.
func scan(in io.Reader, wants func(line []byte) bool) ([]Observation, error) {
	file := &endWatch{Reader: in}
	decoder, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	var (
		found  []Observation
		damage error
	)
	text := bufio.NewReaderSize(decoder, maxLineSize)
	for {
		line, err := text.ReadSlice('\n')
		switch {
		case errors.Is(err, io.EOF):
			return found, damage
		case errors.Is(err, io.ErrUnexpectedEOF) && file.ended: // The decoder says the same of a damaged block.
			return found, cmp.Or(damage, errCut)
		case errors.Is(err, bufio.ErrBufferFull):
			damage = errBadLine
		case err != nil:
			return found, fmt.Errorf("the file is damaged: %w", err)
		case wants(line):
			var o Observation
			if json.Unmarshal(line, &o) == nil {
				found = append(found, o)
			} else {
				damage = errBadLine
			}
		}
	}
}

// An endWatch notes whether more was asked for than there is.
type endWatch struct {
	io.Reader
	ended bool
}

func (e *endWatch) Read(b []byte) (int, error) {
	n, err := e.Reader.Read(b)
	e.ended = e.ended || n == 0 && errors.Is(err, io.EOF)
	return n, err
}
