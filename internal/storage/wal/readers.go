package wal

import (
	"slices"
	"sync"
)

// maxReaders is a small part of the files that a process keeps for its disk.
const maxReaders = 16

// readers keeps the files that were last read open. It is safe for concurrent use.
type readers struct {
	mu     sync.Mutex
	open   []*reader // the least recently used first
	closed bool      // none is kept any more
}

type reader struct {
	File
	id    fileID
	users int // the list is one
}

// with calls read with an open file.
func (rs *readers) with(fs FS, id fileID, read func(File) error) error {
	r := rs.find(id)
	if r == nil {
		in, err := fs.Open(id.name())
		if err != nil {
			return err
		}
		r = &reader{File: in, id: id, users: 1}
		rs.release(rs.keep(r))
	}
	defer rs.release(r)
	return read(r.File)
}

func (rs *readers) find(id fileID) *reader {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for i, r := range slices.Backward(rs.open) {
		if r.id == id {
			r.users++
			rs.open = append(slices.Delete(rs.open, i, i+1), r)
			return r
		}
	}
	return nil
}

// keep returns the reader that has made room, if any.
func (rs *readers) keep(r *reader) (oldest *reader) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.closed {
		return nil
	}
	if len(rs.open) == maxReaders {
		oldest = rs.open[0]
		rs.open = slices.Delete(rs.open, 0, 1)
	}
	r.users++
	rs.open = append(rs.open, r)
	return oldest
}

func (rs *readers) release(r *reader) {
	if r == nil {
		return
	}
	rs.mu.Lock()
	r.users--
	last := r.users == 0
	rs.mu.Unlock()
	if last {
		_ = r.Close() // it was only read
	}
}

// drop closes each file once its reads have ended. A removed file keeps its space until then.
func (rs *readers) drop(forGood bool) {
	rs.mu.Lock()
	open := rs.open
	rs.open, rs.closed = nil, rs.closed || forGood
	rs.mu.Unlock()
	for _, r := range open {
		rs.release(r)
	}
}
