// Package userfile reads keys, certificates, signing requests and name lists in
// the forms in which people save them: DER or PEM, with any line ending, a byte
// order mark, indentation, or text around the block.
package userfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the size of the largest file that Read reads.
const MaxSize = 16 << 20

// Read returns the contents of the file at path, which may be a pipe.
func Read(path string) ([]byte, error) { return ReadUpTo(path, MaxSize) }

// ReadView is Read for a saved view, which has every live revocation list in it.
func ReadView(path string) ([]byte, error) { return ReadUpTo(path, 1<<30) }

// ReadUpTo is Read with another limit, which is whole MiB.
func ReadUpTo(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var data bytes.Buffer
	if info, err := f.Stat(); err == nil {
		data.Grow(int(min(info.Size(), int64(limit))) + bytes.MinRead)
	}
	if _, err := data.ReadFrom(io.LimitReader(f, int64(limit)+1)); err != nil {
		return nil, err
	}
	if data.Len() > limit {
		return nil, fmt.Errorf("%s is larger than %d MiB", path, limit>>20)
	}
	return data.Bytes(), nil
}

// readPieces passes on a file in pieces of at most MaxSize, each of whole PEM blocks. Errors name the file.
func readPieces(path string, take func([]byte) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var piece bytes.Buffer
	for whole := false; !whole; {
		if _, err := piece.ReadFrom(io.LimitReader(f, int64(MaxSize+1-piece.Len()))); err != nil {
			return err
		}
		end := piece.Len()
		if whole = end <= MaxSize; !whole {
			if end = bytes.LastIndex(piece.Bytes(), []byte("-----BEGIN ")); end <= 0 {
				return fmt.Errorf("%s is larger than %d MiB, and is not a series of PEM blocks in UTF-8", path, MaxSize>>20)
			}
		}
		if err := take(piece.Next(end)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// Load reads the file at path and parses it. Errors name the file.
//
//	key, err := userfile.Load(path, userfile.PrivateKey)
func Load[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	data, err := Read(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// lines returns a text file's lines in UTF-8, without the space around them.
// Bytes that are not text become U+FFFD, for the caller to refuse or skip.
func lines(data []byte) []string {
	text, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	all := strings.Split(string(text), "\n")
	for i := range all {
		all[i] = strings.TrimSpace(all[i])
	}
	return all
}

// plain returns a file's lines, joined. Most files are in that form already.
func plain(data []byte) string {
	for i, c := range data {
		if c > ' ' && c < 0x7f || c == '\n' {
			continue
		}
		if c != ' ' || i == 0 || i == len(data)-1 || data[i-1] == '\n' || data[i+1] == '\n' {
			return strings.Join(lines(data), "\n")
		}
	}
	return string(data)
}
