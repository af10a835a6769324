package archive

import (
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/request"
)

// RevokedKeys calls found with the key of each revocation that list n grants.
// It fails with ErrNotYet or ErrGone if the archive cannot tell.
func (r *Reader) RevokedKeys(n uint64, found func(spki []byte)) error {
	if err := r.archive.holds(n); err != nil {
		return err
	}
	f, err := r.open(n)
	for number := 0; err == nil && number < f.pages; number++ {
		err = r.keysOfPage(f, number, found)
	}
	if err != nil {
		r.Close()
		return r.archive.failedToRead(n, err)
	}
	return nil
}

func (r *Reader) keysOfPage(f *file, number int, found func([]byte)) error {
	page, err := r.readPage(f, number)
	if err != nil {
		return err
	}
	for line := range page.Len() {
		if page.Outcome(line).State != tally.Revoked {
			continue
		}
		encoded, err := f.request(number, line)
		if err != nil {
			return err
		}
		parsed, err := request.Parse(encoded)
		if err != nil {
			return f.damage("page %d, line %d: %v", number, line, err)
		}
		found(parsed.Key)
	}
	return nil
}
