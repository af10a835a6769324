package check

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/mldsa"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

type line map[string]any

func (l line) bytes(key string) []byte  { return must(base64.StdEncoding.DecodeString(l[key].(string))) }
func (l line) set(key string, b []byte) { l[key] = base64.StdEncoding.EncodeToString(b) }
func (l line) inner(key string) line    { return l[key].(map[string]any) }

// flip changes one bit, so many bytes from the end of a member.
func (l line) flip(key string, fromEnd int) {
	b := l.bytes(key)
	b[len(b)-fromEnd] ^= 1
	l.set(key, b)
}

// present matches any value.
const present = "*"

// matches reports whether l has the given keys and values, which alternate.
func (l line) matches(kind string, pairs ...any) bool {
	for pair := range slices.Chunk(pairs, 2) {
		if got := l[pair[0].(string)]; fmt.Sprint(got) != fmt.Sprint(pair[1]) && (pair[1] != present || got == nil) {
			return false
		}
	}
	return l["type"] == kind
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A doctor alters a copy of the record of a real run.
type doctor struct {
	lines    []line // without the end line
	policy   *format.Policy
	good     any // a site that was issued in batch 0
	rejected any
	ordered  any  // a site that was issued in batch 0 through ACME
	cut      bool // leave out the end lines
	options  Options
}

func readRecord(file string) *doctor {
	d := &doctor{options: Options{Deadline: 10 * time.Minute}}
	in := json.NewDecoder(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("testdata/" + file))))))
	for in.More() {
		var l line
		if err := in.Decode(&l); err != nil {
			panic(err)
		}
		d.lines = append(d.lines, l)
	}
	d.drop("end")
	d.policy = must(format.ParsePolicy(d.first("run")["policy"].(string)))
	return d
}

func newDoctor() *doctor {
	d := readRecord("record.jsonl.gz")
	d.good = d.first("request", "expect", "issued", "id", present)["site"]
	d.rejected = d.first("request", "expect", "rejected", "id", present)["site"]
	d.ordered = d.first("request", "expect", "issued", "method", "acme")["site"]
	return d
}

func (d *doctor) all(kind string, pairs ...any) []line {
	return slices.DeleteFunc(slices.Clone(d.lines), func(l line) bool { return !l.matches(kind, pairs...) })
}

func (d *doctor) first(kind string, pairs ...any) line { return d.all(kind, pairs...)[0] }

func (d *doctor) drop(kind string, pairs ...any) {
	d.lines = slices.DeleteFunc(d.lines, func(l line) bool { return l.matches(kind, pairs...) })
}

// change sets one member in each of the lines.
func change(lines []line, key string, value any) {
	for _, l := range lines {
		l[key] = value
	}
}

// add appends a line that is dated long after the run, unless it has a time.
func (d *doctor) add(kind string, members line) {
	l := line{"type": kind, "time": d.policy.Close(100)}
	maps.Copy(l, members)
	d.lines = append(d.lines, l)
}

// statuses returns the status members of the answers about a site.
func (d *doctor) statuses(site any) (statuses []line) {
	for _, l := range d.all("status", "site", site, "status", present) {
		statuses = append(statuses, l.inner("status"))
	}
	return statuses
}

func (d *doctor) window(n uint64) (line, *format.Window) {
	for _, l := range d.all("window") {
		if w := must(d.policy.ParseWindow(l.bytes("raw"))); w.Number == n {
			return l, w
		}
	}
	panic("no such window")
}

// declareLiar also credits the liar's statuses to operator 1, since the lab
// never asks a liar for one.
func (d *doctor) declareLiar(operator int) {
	d.first("run")["liars"] = []int{operator}
	change(d.all("status", "operator", operator), "operator", 1)
}

// unsign removes the signatures of some operators on every window.
func (d *doctor) unsign(operators ...byte) {
	d.lines = slices.DeleteFunc(d.lines, func(l line) bool {
		return l["type"] == "signature" && slices.Contains(operators, l.bytes("raw")[0])
	})
}

// Places in an encoded window and, but for the last two, in a slice's head.
const (
	rootAt      = 65
	lastSliceAt = 161
	proposalAt  = 193
	previousAt  = 289
	firstHeadAt = 355
)

// fork adds a copy of window n with one bit changed, properly signed.
func (d *doctor) fork(n uint64, at int, signers ...int) {
	l, _ := d.window(n)
	raw := l.bytes("raw")
	raw[at] ^= 1
	d.add("window", line{"source": "operator-1", "raw": base64.StdEncoding.EncodeToString(raw)})
	for _, operator := range signers {
		d.sign(must(d.policy.ParseWindow(raw)), operator, d.policy.Close(n))
	}
}

// replace is like fork, but all sign the copy, and nobody the original.
func (d *doctor) replace(n uint64, at int) {
	_, w := d.window(n)
	d.drop("signature", "window", w.Hash)
	d.fork(n, at, 1, 2, 3, 4, 5, 6, 7)
}

func (d *doctor) sign(w *format.Window, operator int, at time.Time) {
	d.add("signature", line{"window": w.Hash.String(), "raw": signature(operator, at, d.policy.SignedMessages(w, operator, uint64(at.Unix())))})
}

// forkSlice is like fork, for the nth slice that the record has.
func (d *doctor) forkSlice(nth, at int, signers ...int) {
	raw := d.all("slice")[nth].bytes("raw")
	raw[at] ^= 1
	d.add("slice", line{"source": "operator-1", "raw": raw})
	s := must(d.policy.ParseSlice(raw))
	for _, operator := range signers {
		d.add("signature", line{"slice": s.Hash.String(), "raw": signature(operator, s.Time, d.policy.SliceMessages(s, operator, uint64(s.Time.Unix())))})
	}
}

func (d *doctor) replaceSlice(nth, at int) {
	d.drop("signature", "slice", must(d.policy.ParseSlice(d.all("slice")[nth].bytes("raw"))).Hash)
	d.forkSlice(nth, at, 1, 2, 3, 4, 5, 6, 7)
}

func signature(operator int, at time.Time, messages [][]byte) string {
	var block *pem.Block
	rest := must(os.ReadFile("testdata/throwaway-keys.pem"))
	for range 2*operator - 1 {
		block, rest = pem.Decode(rest)
	}
	key := must(mldsa.NewPrivateKey(mldsa.MLDSA44(), block.Bytes[len(block.Bytes)-32:]))
	raw := []byte{byte(operator)}
	for i, message := range messages {
		if raw = append(raw, must(key.Sign(nil, message, &mldsa.Options{}))...); i == 0 {
			raw = binary.BigEndian.AppendUint64(raw, uint64(at.Unix()))
		}
	}
	return base64.StdEncoding.EncodeToString(raw)
}

// disable has operators suffer a fault from before the run until the given time.
func (d *doctor) disable(action string, until time.Time, operators ...any) {
	for _, operator := range operators {
		d.add("fault", line{"operator": operator, "action": action, "time": d.policy.Start.Add(-time.Minute)})
		d.add("fault", line{"operator": operator, "action": "end-" + action, "time": until})
	}
}

func (d *doctor) inclusion(site any) line { return d.first("ack", "site", site).inner("inclusion") }

// signer returns one of those that acknowledged a site.
func (d *doctor) signer(site any) any { return d.inclusion(site)["signers"].([]any)[0] }

func (l line) time() time.Time { return must(time.Parse(time.RFC3339Nano, l["time"].(string))) }

// view has operator 1 serve window n with the signatures of operators 1 to last.
// Views that are added later are served later.
func (d *doctor) view(n uint64, last byte) line {
	l, w := d.window(n)
	signed := binary.BigEndian.AppendUint32([]byte{0x21}, uint32(len(l.bytes("raw"))))
	signed = append(append(signed, l.bytes("raw")...), last)
	for operator := range last {
		messages := d.policy.SignedMessages(w, int(operator)+1, uint64(d.policy.Close(n).Unix()))
		signed = append(signed, line{"raw": signature(int(operator)+1, d.policy.Close(n), messages)}.bytes("raw")...)
	}
	d.add("view", line{"source": "operator-1", "time": d.policy.Close(uint64(10 + 10*len(d.all("view"))))})
	added := d.lines[len(d.lines)-1]
	added.set("raw", append(binary.BigEndian.AppendUint32([]byte{0x31, 1}, uint32(len(signed))), signed...))
	return added
}

// check deals the lines out to two machines' directories, last first, and
// checks them as one record.
func (d *doctor) check(t *testing.T) *Report {
	dirs := []string{t.TempDir(), t.TempDir()}
	for i, dir := range dirs {
		lines := []line{d.lines[0]}
		for j := len(d.lines) - 1 - i; j > 0; j -= len(dirs) {
			lines = append(lines, d.lines[j])
		}
		if !d.cut {
			lines = append(lines, line{"type": "end", "lines": len(lines)})
		}
		var text []byte
		for _, l := range lines {
			text = append(append(text, must(json.Marshal(l))...), '\n')
		}
		if err := os.WriteFile(filepath.Join(dir, "run.jsonl"), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return must(Run(must(record.Find(dirs...)), d.options))
}
