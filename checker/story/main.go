// Command story plays ACME owners against a consortium of "lantern-lab up", through the consortium's name, while it
// strikes the operators. It records every call and answer, and tests that record. Its ACME client shares no code with Lantern.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/calls"
	"github.com/lantern-trust/lantern/checker/internal/format"
)

const usage = `usage: story [flags] DIR

With -lab, runs a consortium in DIR, a new directory, and writes DIR/calls.json. Then it checks that record.
The exit status is 1 if a promise is broken, and 2 if the story could not be told or its record read.

`

// zone has the names that owners order.
const zone = "story.test"

type story struct {
	operators []*operator
	name      string // the consortium's host and port
	directory struct{ NewNonce, NewAccount, NewOrder, KeyChange, RevokeCert string }

	nonces           [64]atomic.Pointer[string] // the last from each door
	responses        sync.Map                   // key authorizations, by token
	serial, messages atomic.Int64
	running          sync.WaitGroup // calls that nobody waits for

	mu     sync.Mutex
	random *rand.Rand
	owners []*owner
	out    *json.Encoder
	err    error
}

func main() {
	lab := flag.String("lab", "", "the `program` lantern-lab, with lantern beside it")
	seed := flag.Uint64("seed", 1, "draws the operators that are struck, and what owners do")
	crowd := flag.Int("crowd", 5000, "the `number` of owners in the overload")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	if flag.Parse(); flag.NArg() != 1 {
		flag.Usage()
		os.Exit(2)
	}
	var err error
	if *lab != "" {
		must(0, os.Setenv("GOMAXPROCS", "2")) // for the operators, so that the overload is one on any machine
		s := &story{random: rand.New(rand.NewPCG(*seed, 0))}
		err = s.run(*lab, flag.Arg(0), *crowd)
	}
	kept, unread := judge(flag.Arg(0))
	if err = errors.Join(err, unread); err != nil {
		fmt.Fprintln(os.Stderr, "story:", err)
		os.Exit(2)
	}
	if !kept {
		os.Exit(1)
	}
}

func judge(dir string) (kept bool, err error) {
	file, err := os.Open(filepath.Join(dir, "calls.json"))
	if err != nil {
		return false, err
	}
	defer file.Close()
	lines, err := calls.Read(file)
	if err != nil {
		return false, err
	}
	report, err := calls.Check(lines)
	if err != nil {
		return false, err
	}
	fmt.Print(report)
	return len(report.Violations) == 0, nil
}

func (s *story) run(lab, dir string, crowd int) error {
	// An order lasts at least one period, which must be longer than the overload.
	up := exec.Command(lab, "up", "--dir", dir, "--period", "90s", "--mirrors", "0")
	var said strings.Builder // It calls each operator that the story ends a crash.
	up.Stderr = &said
	if err := up.Start(); err != nil {
		return err
	}
	defer func() {
		for _, op := range s.operators {
			op.signal(syscall.SIGKILL)
		}
		_ = up.Process.Signal(os.Interrupt) // It may have ended, and then said why.
		_ = up.Wait()
	}()
	text, err := s.join(dir)
	if err != nil {
		_ = up.Process.Kill()
		_ = up.Wait()
		return fmt.Errorf("%w; the lab said: %s", err, &said)
	}
	policy, err := format.ParsePolicy(text)
	if err != nil {
		return err
	}
	site, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer site.Close()
	go http.Serve(site, http.HandlerFunc(s.respond)) //nolint:errcheck // It ends with the listener.
	s.operators[0].run(lab, "point", "--dir", dir, zone, site.Addr().String())
	file, err := os.Create(filepath.Join(dir, "calls.json"))
	if err != nil {
		return err
	}
	defer file.Close()
	s.out = json.NewEncoder(file)
	s.write(&calls.Line{Type: calls.Run, Policy: text})
	if err := s.readDirectory(); err != nil {
		return err
	}

	var over atomic.Bool
	for _, op := range s.operators {
		s.running.Go(func() {
			for ; !over.Load(); time.Sleep(time.Second) {
				op.checkHealth()
			}
		})
	}
	s.tell(crowd)
	over.Store(true)
	s.running.Wait()
	s.readLists(policy.OpenBatch(time.Now()))
	s.write(&calls.Line{Type: calls.End})
	return s.err
}

// join waits for the lab, reads what it has set up, and returns the policy.
func (s *story) join(dir string) (policy string, err error) {
	var cluster struct {
		Policy    string
		Directory string `json:"acme_directory"`
		Operators []*operator
	}
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	for end := time.Now().Add(time.Minute); err != nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		text, err = os.ReadFile(filepath.Join(dir, "cluster.json"))
	}
	if err = cmp.Or(err, json.Unmarshal(text, &cluster)); err != nil {
		return "", err
	}
	s.name = must(url.Parse(cluster.Directory)).Host
	for _, op := range cluster.Operators {
		op.story = s
		op.shared = regexp.MustCompile(`consortium = \['(.*?)'`).FindStringSubmatch(string(must(os.ReadFile(op.Config))))[1]
	}
	s.operators = cluster.Operators
	return string(must(os.ReadFile(cluster.Policy))), nil
}

// readDirectory also takes a first nonce from each door.
func (s *story) readDirectory() error {
	for _, op := range s.operators {
		op.await("started", op.checkHealth)
		_, body, err := s.exchange(new(calls.Line), "https://"+s.name+"/acme/consortium", op.Number, nil)
		if err = cmp.Or(err, json.Unmarshal(body, &s.directory)); err != nil {
			return err
		}
		header, _, err := s.exchange(new(calls.Line), s.directory.NewNonce, op.Number, nil)
		if err != nil {
			return err
		}
		s.nonces[op.Number].Store(new(header.Get("Replay-Nonce")))
	}
	return nil
}

// readLists waits until a batch is published, and records the revocation lists up to it.
func (s *story) readLists(last uint64) {
	op := s.operators[0]
	get := func(path string) []byte {
		resp, err := http.Get(op.URL + path)
		if s.failIf(err) {
			return nil
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if s.failIf(err) || resp.StatusCode != http.StatusOK {
			return nil
		}
		return body
	}
	op.await("published the last batch", func() bool {
		var health struct{ Published uint64 }
		return json.Unmarshal(get("/v1/health"), &health) == nil && health.Published > last
	})
	for n := range last + 1 {
		if raw := get(fmt.Sprintf("/v1/batches/%d/revocations", n)); raw != nil {
			s.write(&calls.Line{Type: calls.List, Raw: raw})
		}
	}
}

func (s *story) respond(w http.ResponseWriter, r *http.Request) {
	if response, ok := s.responses.Load(path.Base(r.URL.Path)); ok {
		fmt.Fprint(w, response)
	} else {
		http.NotFound(w, r)
	}
}

type listener struct {
	door    int
	address string
}

// resolve stands in for the DNS. It leads the name to one door, or with 0 to the healthy ones in any order. With
// fewer than three of those it leads to all, as the recipe in docs/operators/one-url.md does.
func (s *story) resolve(host string, door int) []listener {
	var all, healthy []listener
	for _, op := range s.shuffled() {
		switch {
		case strings.HasSuffix(op.origin(), "//"+host):
			return []listener{{op.Number, strings.TrimPrefix(op.URL, "http://")}}
		case host == s.name && (door == 0 || door == op.Number):
			if all = append(all, listener{op.Number, op.shared}); op.healthy.Load() {
				healthy = append(healthy, all[len(all)-1])
			}
		}
	}
	if len(healthy) < 3 {
		return all
	}
	return healthy
}

// nonce returns the last that some door gave, which others may have used.
func (s *story) nonce() string { return *s.nonces[1+s.draw(len(s.operators))].Load() }

func (s *story) draw(n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.random.IntN(n)
}

func (s *story) shuffled() []*operator {
	s.mu.Lock()
	defer s.mu.Unlock()
	ops := slices.Clone(s.operators)
	s.random.Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
	return ops
}

func (s *story) enrol(o *owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owners = append(s.owners, o)
}

// anyOwner draws among those of the last minute or so, or returns nil.
func (s *story) anyOwner() *owner {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.owners) == 0 {
		return nil
	}
	return s.owners[len(s.owners)-1-s.random.IntN(min(len(s.owners), int(time.Minute/ownerEvery)))]
}

func (s *story) write(l *calls.Line) {
	l.Time = time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, s.out.Encode(l))
}

// failIf keeps the first error that spoils the story, and reports whether there is one.
func (s *story) failIf(err error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
	return err != nil
}

// must is for what cannot fail once the lab is up.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
