package nameindex

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
)

func open(t testing.TB, l *logtest.Log) *Index {
	x, err := Open(filepath.Join(t.TempDir(), Folder), true, l.Store, logtest.Logger(t))
	logtest.Must(t, err)
	logtest.Must(t, x.update(t.Context(), l.Latest().Window))
	return x
}

// check fails if the index hides an entry of a batch, and reports whether it could tell of all.
func check(t *testing.T, l *logtest.Log, x *Index, batch uint64) (complete bool) {
	t.Helper()
	head, _ := l.Latest().Batch(batch)
	read := 0
	for i := range int(head.Size()) {
		for _, name := range l.Author.Site(batch, i).Names {
			bundles, ok := x.Bundles(batch, head, name)
			if !ok {
				return false
			}
			read += len(bundles) - 1
			if !slices.Contains(bundles, i/bundle.Width) {
				t.Fatalf("%s is in bundle %d, and the index gives %v", name, i/bundle.Width, bundles)
			}
		}
	}
	if read > 10+int(head.Size())/20 {
		t.Errorf("%d bundles would be read for nothing", read)
	}
	return true
}

func TestEveryLiveNameIsFound(t *testing.T) {
	l := logtest.New(t, 5, 3000, 0, 1)
	x := open(t, l)
	l.Append(256, l.Policy().Members())
	logtest.Must(t, x.update(t.Context(), l.Latest().Window))
	for batch := uint64(1); batch <= 4; batch++ {
		if !check(t, l, x, batch) {
			t.Errorf("batch %d is not indexed", batch)
		}
	}
	if _, err := os.Stat(x.path(0)); err == nil {
		t.Error("an expired batch keeps its file")
	}
	if off, err := Open(x.dir, false, l.Store, x.log); err != nil || check(t, l, off, 1) || check(t, l, x, 1) {
		t.Errorf("an index that is off still answers, or: %v", err)
	}
}

func TestBadFileHidesNothingAndIsMadeAgain(t *testing.T) {
	l := logtest.NewWithPeriod(t, time.Second, 600, 600)
	x := open(t, l)
	good, err := os.ReadFile(x.path(0))
	logtest.Must(t, err)
	other, err := os.ReadFile(x.path(1))
	logtest.Must(t, err)
	go func() { _ = x.Run(t.Context()) }()
	for name, bad := range map[string][]byte{
		"zeroed": make([]byte, len(good)), "cut short": good[:len(good)-1], "empty": nil, "another batch's": other,
		"one bit": append(slices.Clone(good[:len(good)-1]), good[len(good)-1]^1),
	} {
		logtest.Must(t, os.WriteFile(x.path(0), bad, 0o644))
		if check(t, l, x, 0) {
			t.Errorf("%s: it is not noticed", name)
		}
		logtest.Eventually(t, "it is made again", func() bool { return check(t, l, x, 0) })
	}
}

func FuzzFile(f *testing.F) {
	l := logtest.New(f, 300)
	x := open(f, l)
	good, err := os.ReadFile(x.path(0))
	logtest.Must(f, err)
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		logtest.Must(t, os.WriteFile(x.path(0), data, 0o644))
		check(t, l, x, 0)
	})
}

func BenchmarkBuild(b *testing.B) {
	const size = 250_000
	l := logtest.New(b, size)
	var data []byte
	for builder := new(builder); b.Loop(); {
		data, _ = builder.build(l.Store, 0)
	}
	b.ReportMetric(float64(len(data))/size, "bytes/entry")
}

func TestNamesAreFoundInFormat3(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		l := logtest.NewDense(t, draft, 5, 0, 700)
		x := open(t, l)
		for batch := range uint64(3) {
			if !check(t, l, x, batch) {
				t.Errorf("batch %d, of draft %d, is not indexed", batch, draft)
			}
		}
	}
}

func TestTheOpenBatchIsIndexedAsItGrows(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 1)
	x := open(t, l)
	for range 2 {
		for _, size := range []int{300, 2600} {
			l.Grow(size, logtest.Everyone)
			for _, indexed := range []bool{false, true} {
				if indexed {
					x.extend(t.Context())
				}
				read := 0
				for i := range size {
					bundles := x.OpenBundles(l.Shown(), l.Author.Site(l.Count(), i).Names[0])
					if read += len(bundles); !slices.Contains(bundles, i/bundle.Width) {
						t.Fatalf("entry %d of %d is not in %v", i, size, bundles)
					}
				}
				if indexed && read > size*21/10 { // its own bundle, and the unfinished one
					t.Errorf("%d searches would read %d bundles", size, read)
				}
			}
		}
		l.Append(2600, logtest.Everyone)
	}
}

func TestABatchOfSeveralGroupsIsIndexed(t *testing.T) {
	l := logtest.New(t, groupBuckets*entriesPerBucket+1)
	if !check(t, l, open(t, l), 0) {
		t.Error("it is not")
	}
}

func TestAnEarlierFileOfALargeBatchHidesNothing(t *testing.T) {
	head := mtc.Subtree{End: largeBatch}
	earlier, path := shape{bucketBits: 13}, filepath.Join(t.TempDir(), "0")
	logtest.Must(t, os.WriteFile(path, earlier.encode(make([][]uint32, 1<<13/groupBuckets)), 0o644))
	for i := range 100 {
		if _, err := lookUp(path, head, []string{strconv.Itoa(i)}); err == nil {
			t.Fatal("it is believed")
		}
	}
}
