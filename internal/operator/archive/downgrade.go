package archive

import (
	"errors"
	"os"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// Flooded returns the batches whose lists in an archive's folder leave something out. The second
// release takes such a list for a damaged one, deletes it, and can fetch it from nobody.
func Flooded(dir string) (flooded []uint64, _ error) {
	batches, err := batchesIn(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, n := range batches {
		if short, err := leavesOut(dir, n); err != nil {
			return nil, err
		} else if short {
			flooded = append(flooded, n)
		}
	}
	return flooded, nil
}

func leavesOut(dir string, batch uint64) (bool, error) {
	f, err := openFile(dir, batch)
	if err != nil {
		return false, err
	}
	defer f.Close()
	if f.thin || f.table < failedRoom {
		return f.thin, nil
	}
	for page := range f.pages {
		for group := range groupsPerPage {
			data, err := f.section(pageSection(page) + 1 + group)
			if err != nil {
				return false, err
			}
			for requests := wire.NewReader(data); requests.More(); {
				if len(requests.Bytes()) == 0 {
					return true, nil
				}
			}
		}
	}
	return false, nil
}
