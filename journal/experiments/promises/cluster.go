package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A world is seven operators, a worker each for the first two, two mirrors, and their sites and links.
type world struct {
	recorder
	scenario
	bin, dir string
	policy   []byte // its hash
	start    time.Time

	ops              [8]*process
	workers, mirrors []*process
	doors            []*process         // the honest operators, and the workers
	delays           [8][8]atomic.Int64 // by sender and receiver; [n][0] is between n and its worker

	responses sync.Map
	names     atomic.Int64
	ordersMu  sync.Mutex
	orders    []*order   // those that have been finalized
	requests  []*request // those that have been acknowledged
}

type process struct {
	name     string
	op, port int
	args     string

	cmd     *exec.Cmd
	in      io.Writer
	ended   chan struct{}
	synced  *image
	down    atomic.Bool // by our doing
	started atomic.Int64
}

func (w *world) path(parts ...string) string { return filepath.Join(w.dir, filepath.Join(parts...)) }

func (w *world) command(line string) *exec.Cmd {
	args := strings.Fields(line)
	cmd := exec.Command(filepath.Join(w.bin, args[0]), args[1:]...)
	cmd.Dir, cmd.Env = w.dir, append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (w *world) lantern(format string, args ...any) []byte {
	var complaint strings.Builder
	cmd := w.command("lantern " + fmt.Sprintf(format, args...))
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		panic(complaint.String())
	}
	return out
}

// add appends to a file, and replaces it in one step, as an editor does.
func (w *world) add(file, format string, args ...any) {
	old, _ := os.ReadFile(w.path(file)) // It may be new.
	must(os.WriteFile(w.path(file+".new"), fmt.Appendf(old, format, args...), 0o600))
	must(os.Rename(w.path(file+".new"), w.path(file)))
}

func (w *world) configure(n int) {
	file := fmt.Sprintf("op%d/config.toml", n)
	validation := fmt.Sprintf("[validation]\nresolver=%q\nallow_ranges=['127.0.0.0/8']\nhttp_port=%d\nhttps_port=21443\n", local(portDNS+n), portSites+n)
	w.add(file, "policy='../policy.toml'\nkeys='operator.key'\ndata=%q\n", w.path(w.ops[n].name, "data"))
	w.add(file, "[listen]\npublic=%q\npeer=%q\nadmin=%q\n%stimeout='5s'\n", local(portPublic+n), local(portPeer+n), local(portAdmin+n), validation)
	w.add(file, "[acme.limits]\naccount=%d\ndomain=1000000\nsource=1000000\nnew_accounts=1000000\n", accountLimit)
	w.add(file, "[[acme.overrides]]\ncustomer='host'\nkey=%q\nper_hour=1000000\n", b64(customerKey(n)))
	for peer := 1; peer <= 7; peer++ {
		if peer != n {
			w.add(file, "[[peer]]\nnumber=%d\naddress=%q\n", peer, local(portLink+10*n+peer))
			go relay(portLink+10*n+peer, portPeer+peer, &w.delays[n][peer], &w.delays[peer][n])
		}
	}
	if w.lantern("init -c %s", file); n > 2 {
		return
	}
	w.add(file, "[workers]\nlisten=%q\n", local(portWorkers+n))
	w.lantern("worker credential -c %s --name w --may check,serve --out op%d/w.pem", file, n)
	file = fmt.Sprintf("op%d/worker.toml", n)
	w.add(file, "core=%q\ncredential='w.pem'\n[listen]\npublic=%q\n%s", local(portLink+10*n), local(portPublic+forWorker+n), validation)
	go relay(portLink+10*n, portWorkers+n, &w.delays[n][0], &w.delays[n][0])
	w.workers = append(w.workers, &process{name: fmt.Sprint("worker", n), op: n, port: portPublic + forWorker + n, args: "lantern worker --config " + file})
}

// found makes the consortium as docs/operators/operator.md says, and starts it.
func (w *world) found() {
	var files string
	for n := 1; n <= 7; n++ {
		w.ops[n] = &process{name: fmt.Sprint("op", n), op: n, port: portPublic + n, args: fmt.Sprintf("lantern-lab operator --config op%d/config.toml", n)}
		w.lantern("keygen --name op%d --number %[1]d --out op%[1]d --url %s --peer-address %s", n, w.ops[n].url(), local(portPeer+n))
		files += fmt.Sprintf(" op%d/operator.toml", n)
	}
	w.start = time.Now().Truncate(time.Second)
	w.add("policy.toml", "%s", w.lantern("policy --ca-id 32473.1 --test-suffix test --caa-identity lantern.test --start %s --period %s --lifetime %d %s",
		w.start.UTC().Format(time.RFC3339), w.period, w.lifetime, files))
	for n := 1; n <= 7; n++ {
		go serveDNS(n)
		go w.serveSites(n)
		if w.configure(n); w.liars[n] == nil {
			w.doors = append(w.doors, w.ops[n])
		} else {
			w.note(event{Kind: "liar", Op: n})
		}
	}
	w.doors = append(w.doors, w.workers...)
	for n := 1; n <= 2; n++ {
		port := portPublic + forMirror + n
		w.mirrors = append(w.mirrors, &process{name: fmt.Sprint("mirror", n), port: port,
			args: fmt.Sprintf("lantern mirror --policy policy.toml --data mirror%d --listen %s", n, local(port))})
	}
	w.each(w.launch)
	for _, p := range w.ops[1:6] {
		w.policy = w.awaitHealth(p, false)
	}
}

func (w *world) each(do func(*process)) {
	for _, list := range [][]*process{w.ops[1:], w.workers, w.mirrors} {
		for _, p := range list {
			do(p)
		}
	}
}

// url is what calls are signed for. A worker has its operator's.
func (p *process) url() string { return "http://" + local(portPublic+p.op) }

func (w *world) launch(p *process) {
	log := get(os.OpenFile(w.path(p.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	cmd, ended := w.command(p.args), make(chan struct{})
	cmd.Stderr = log
	p.cmd, p.in, p.ended, p.synced = cmd, get(cmd.StdinPipe()), ended, nil
	notices := json.NewDecoder(get(cmd.StdoutPipe()))
	w.note(event{Kind: "start", At: p.name, Op: p.op})
	must(cmd.Start())
	p.down.Store(false)
	p.started.Store(time.Now().Unix())
	if lies := w.liars[p.op]; lies != nil {
		p.tell(object{"Liars": []object{{"Operator": p.op, "Lies": lies}}})
	} else {
		p.tell(object{})
	}
	go func() {
		defer close(ended)
		for {
			var n struct {
				Told   map[string]int
				Synced *image
			}
			if notices.Decode(&n) != nil {
				break
			} else if n.Synced != nil {
				p.synced = n.Synced
			} else if n.Told != nil {
				w.note(event{Kind: "lie", Detail: fmt.Sprint(n.Told)})
			}
		}
		if err := cmd.Wait(); !p.down.Load() {
			w.note(event{Kind: "exit", At: p.name, Op: p.op, Detail: fmt.Sprint(err)})
		}
	}()
}

// tell gives `lantern-lab operator` its settings. If it has died, that is in the record.
func (p *process) tell(settings object) { _ = json.NewEncoder(p.in).Encode(settings) }

func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) kill() {
	p.down.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.ended
}

// awaitHealth waits until an operator is well and, if it was rebuilt, no longer counts among the faulty. It returns the policy's hash.
func (w *world) awaitHealth(p *process, rebuilt bool) []byte {
	var body []byte
	for began := time.Now(); time.Since(began) < 40*time.Second; time.Sleep(200 * time.Millisecond) {
		var e event
		var health struct {
			Forgetful bool
			Policy    string
		}
		if body, _ = w.call(p, &e, "/v1/health", nil); json.Unmarshal(body, &health) != nil {
			continue
		}
		if e.ok() && (!rebuilt || !health.Forgetful) {
			return get(hex.DecodeString(health.Policy))
		}
	}
	w.note(event{Kind: "unhealthy", At: p.name, Op: p.op, Detail: string(body)})
	return nil
}
