package challenge

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
)

// chunks reads a chunked body whose lines may end in a bare LF, as browsers do and net/http does not.
type chunks struct {
	r     *bufio.Reader
	left  int64 // of this chunk
	begun bool
}

func (c *chunks) Read(b []byte) (int, error) {
	if c.left == 0 {
		if err := c.next(); err != nil {
			return 0, cutShort(err)
		}
		if c.left == 0 {
			return 0, io.EOF
		}
	}
	n, err := c.r.Read(b[:min(int64(len(b)), c.left)])
	c.left -= int64(n)
	return n, cutShort(err)
}

// next reads the end of one chunk, and the size of the next.
func (c *chunks) next() error {
	if c.begun {
		if end, err := readLine(c.r); err != nil {
			return err
		} else if len(end) > 0 {
			return errors.New("a chunk is longer than its size")
		}
	}
	line, err := readLine(c.r)
	if err != nil {
		return err
	}
	text, _, _ := bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 16, 63)
	if err != nil {
		return errors.New("a chunk's size is not a number")
	}
	c.left, c.begun = int64(size), true
	return nil
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
