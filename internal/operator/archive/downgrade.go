package archive

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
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

// spareSuffix ends a flooded list's second name, which earlier releases pass over. If one is
// installed in spite of [Flooded] and the list is deleted, the next upgrade has it back.
const spareSuffix = ".spare"

// nameSpare durably gives a list's file its second name, in the place of any damaged one's.
func nameSpare(d disk.Disk, dir string, batch uint64) error {
	path := pathOf(dir, batch)
	if err := os.Remove(path + spareSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := os.Link(path, path+spareSuffix); err != nil {
		return err
	}
	return d.SyncDir(dir)
}

// spareOf returns the batch whose spare has that name.
func spareOf(name string) (batch uint64, ok bool) {
	number, ok := strings.CutSuffix(name, spareSuffix)
	batch, err := strconv.ParseUint(number, 10, 64)
	return batch, ok && err == nil
}

// restoreSpare puts a sound list back, if its spare is all that is left of it.
func restoreSpare(dir string, batch uint64) error {
	path := pathOf(dir, batch)
	if err := os.Link(path+spareSuffix, path); errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	if errors.Is(checkFile(dir, batch), ErrDamaged) {
		return os.Remove(path) // as its operator meant to
	}
	return nil
}
