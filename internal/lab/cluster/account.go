package cluster

import (
	"context"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/process"
)

// An account is what one machine's supervisor knows of one of its operators or workers.
// Across machines, it is served read-only to whoever judges the run.
type account struct {
	Since  int64         `json:"since"` // tells a supervisor from the one before a power failure
	Usage  process.Usage `json:"usage"`
	Faults []Fault       `json:"faults"`
}

// account measures the disk only if it is the last that will be asked for.
func (c *Cluster) account(n *Node, last bool) account {
	// A fault of no operator goes into the account of each, and is merged again.
	faults := slices.DeleteFunc(c.Faults(), func(f Fault) bool { return f.Operator != 0 && (f.Operator != n.Number || f.Worker != n.Worker) })
	a := account{Since: c.founded.UnixNano(), Usage: n.Usage(), Faults: faults}
	if last && n.Worker == 0 {
		a.Usage.Disk = measureStores(n.Data)
	}
	return a
}

// measureStores returns the bytes in each of the first two levels of a data directory's folders.
func measureStores(data string) map[string]int64 {
	stores := make(map[string]int64)
	_ = fs.WalkDir(os.DirFS(data), ".", func(name string, entry fs.DirEntry, _ error) error { // Files come and go meanwhile.
		if entry == nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			folders := strings.Split(path.Dir(name), "/")
			stores[path.Join(folders[:min(len(folders), 2)]...)] += info.Size()
		}
		return nil
	})
	return stores
}

func (c *Cluster) accountable() []*Node { return slices.Concat(c.Operators, c.Workers) }

func (c *Cluster) serveAccounts() error {
	return atOnce(c.accountable(), func(_ int, n *Node) error {
		if !n.local || c.options.Placement == nil {
			return nil
		}
		return c.serveAccount(n)
	})
}

func (c *Cluster) serveAccount(n *Node) error {
	ln, err := net.Listen("tcp", n.at.account.listen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		writeJSON(w, c.account(n, r.FormValue("last") == "true"))
	})
	c.serveCredentials(mux, n)
	c.serve(ln, mux)
	return nil
}

func writeJSON(w http.ResponseWriter, v any) {
	_ = json.NewEncoder(w).Encode(v) // The reader asks again.
}

// serve answers on ln until the cluster is closed.
func (c *Cluster) serve(ln net.Listener, h http.Handler) {
	server := &http.Server{Handler: h, ReadHeaderTimeout: time.Minute, ErrorLog: silence()}
	context.AfterFunc(c.alive, func() { server.Close() })
	c.background.Go(func() { _ = server.Serve(ln) }) // It ends only when closed.
}

// Gather follows the accounts of all operators, on any machine, until the cluster
// is closed. read returns the usage of each with its workers, and all faults in order of time. Of
// a machine that lost power, it has what was read by then.
func (c *Cluster) Gather() (read func() (map[int]process.Usage, []Fault)) {
	var mu sync.Mutex
	nodes := c.accountable()
	accounts := make([][]account, len(nodes)) // the last from each of a node's supervisors
	refresh := func(i int, n *Node, last bool) error {
		a, err := c.fetchAccount(n, last)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			accounts[i] = append(slices.DeleteFunc(accounts[i], func(old account) bool { return old.Since == a.Since }), a)
		}
		return err
	}
	for i, n := range nodes {
		c.background.Go(func() {
			for !n.local && pace.For(c.alive, time.Second) {
				_ = refresh(i, n, false) // A machine may be down.
			}
		})
	}
	return func() (map[int]process.Usage, []Fault) {
		_ = atOnce(nodes, func(i int, n *Node) error { return refresh(i, n, true) }) // Likewise.
		mu.Lock()
		defer mu.Unlock()
		return addUp(nodes, accounts)
	}
}

func (c *Cluster) fetchAccount(n *Node, last bool) (a account, err error) {
	if n.local {
		return c.account(n, last), nil
	}
	err = GetJSON(c.alive, n.at.account.url()+"/?last="+strconv.FormatBool(last), &a)
	return a, err
}

func addUp(nodes []*Node, accounts [][]account) (map[int]process.Usage, []Fault) {
	usage := map[int]process.Usage{}
	var faults []Fault
	for i, list := range accounts {
		for _, a := range list {
			number := nodes[i].Number
			usage[number], faults = usage[number].Then(a.Usage), append(faults, a.Faults...)
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return a.Time.Compare(b.Time) })
	return usage, slices.CompactFunc(faults, func(a, b Fault) bool {
		return a.Operator == 0 && b.Operator == 0 && a.Time.Equal(b.Time)
	})
}
