package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/lantern-trust/lantern/internal/lab/faulty"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// lead is the least time from founding to the first batch, by default.
	lead = time.Second

	acmeDirectory = "/acme/directory"
)

// Found writes a consortium's policy, keys and configurations into a
// directory, and creates the data directories that are missing. No process
// runs until Start. The caller must Close the cluster.
//
// With a Placement and a Start, the result depends only on the options.
func Found(o Options) (*Cluster, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir, PolicyPath: filepath.Join(dir, "policy.toml"), FirstBatch: o.Consortium.History, options: o}
	c.alive, c.stop = context.WithCancel(context.Background())
	if err := c.found(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) found() error {
	o := &c.options
	if err := errors.Join(os.MkdirAll(c.Dir, 0o755), c.findBinaries()); err != nil {
		return err
	}
	c.warmMemory()
	c.founded = time.Now()
	if err := c.placeOperators(); err != nil {
		return err
	}
	if err := c.writePolicy(); err != nil {
		return err
	}
	c.network = c.newNetwork()
	for i, place := range c.places {
		c.Operators = append(c.Operators, c.newOperator(i+1, place))
	}
	if err := c.addWorkers(); err != nil {
		return err
	}
	for i := 1; i <= o.Consortium.Mirrors; i++ {
		place, err := c.placeMirror(i)
		if err != nil {
			return err
		}
		n, err := c.newMirror(MirrorName(i), place)
		if err != nil {
			return err
		}
		c.Mirrors = append(c.Mirrors, n)
	}
	if o.TLS {
		if err := c.serveTLS(); err != nil {
			return err
		}
	}
	if o.Consortium.TLS {
		if err := c.installTLS(); err != nil {
			return err
		}
	}
	if err := c.install(); err != nil {
		return err
	}
	if err := c.installWorkers(); err != nil {
		return err
	}
	return c.serveAccounts()
}

// warmMemory is for operators that will have a share of one core. Cold memory could take half of that.
func (c *Cluster) warmMemory() {
	const each = 512 << 20 // twice what an operator and its part of the load take
	o := &c.options
	if o.Consortium.Cores != 1 || o.Placement != nil || !slices.ContainsFunc(o.Events, func(e scenario.Event) bool { return e.Action == scenario.SlowCPU }) {
		return
	}
	context.AfterFunc(c.alive, process.WarmMemory(each*o.Everyone()))
}

// findBinaries finds those of the two binaries that this machine will run.
func (c *Cluster) findBinaries() (err error) {
	o := &c.options
	if o.Placement != nil && !slices.Contains(slices.Concat(o.Placement.Operators, o.Placement.Workers, o.Placement.Mirrors), o.Placement.Here) {
		return nil
	}
	bin := filepath.Join(c.Dir, "bin")
	if c.Lantern = o.Lantern; c.Lantern == "" {
		if c.Lantern, err = process.Find(c.alive, "lantern", bin); err != nil {
			return err
		}
	}
	if o.Lab == "" && (o.Hooks || len(o.Liars) > 0 || slices.ContainsFunc(o.Events, needsHooks)) {
		o.Lab, err = process.Find(c.alive, "lantern-lab", bin)
	}
	return err
}

func (c *Cluster) writePolicy() (err error) {
	o, table := c.options, c.options.Consortium
	start := o.Start
	if start.IsZero() {
		start = c.founded.Add(lead + plantingTime(table) + time.Second).Truncate(time.Second)
	}
	template := policy.Policy{
		CAID:         "32473.1",
		Start:        start.Add(-o.Elapsed - time.Duration(table.History)*table.Period.Duration),
		Period:       table.Period.Duration,
		WindowLength: table.Window,
		Lifetime:     table.Lifetime,
		Capacity:     cmp.Or(table.Capacity, policy.DefaultCapacity),
		TestSuffixes: []string{"test"},
	}
	if template.SharedURL, err = c.sharedURL(); err != nil {
		return err
	}
	if table.History == 0 || len(table.HistoryKeys) > 0 {
		if c.chooseForms(&template); !template.NeedsSlices() && !o.EarlierRelease {
			template.TallyVersion = policy.SlicesOnly
		}
	}
	for i := range c.places {
		c.Keys = append(c.Keys, c.keysOf(i+1, ""))
	}
	for i, k := range c.Keys[:table.Operators] {
		template.Operators = append(template.Operators, c.describe(i+1, k))
	}
	if c.Policy, err = policy.New(template); err != nil {
		return fmt.Errorf("[consortium]: %w", err)
	}
	return ReplaceFile(c.PolicyPath, c.Policy.Marshal())
}

// chooseForms gives a policy the scenario's instant and draft.
func (c *Cluster) chooseForms(p *policy.Policy) {
	table := &c.options.Consortium
	p.Instant, p.MTCDraft = table.IsInstant(), cmp.Or(table.Draft, mtc.Draft5)
}

func (c *Cluster) keysOf(number int, generation string) *keys.Keys {
	seed := func(purpose string) [32]byte {
		return sha256.Sum256(fmt.Appendf(nil, "lantern-lab %d %d %s%s", c.options.Seed, number, generation, purpose))
	}
	return keys.FromSeeds(seed("cosign"), seed("peer"))
}

func (c *Cluster) describe(number int, k *keys.Keys) policy.Operator {
	member, at := k.Public(), c.places[number-1]
	member.Number, member.Name = number, OperatorName(number)
	member.URL, member.PeerAddress = c.publicURL(at), at.peer.dial
	if c.options.TLS {
		member.ACMEURL = "https://" + at.https.dial
	}
	return member
}

// OperatorName returns the name of an operator's node and directory.
func OperatorName(number int) string { return "operator-" + strconv.Itoa(number) }

// MirrorName is OperatorName for mirrors, which also count from 1.
func MirrorName(number int) string { return "mirror-" + strconv.Itoa(number) }

func (c *Cluster) newNode(name string, public endpoint) *Node {
	dir := filepath.Join(c.Dir, name)
	n := &Node{
		Name: name, URL: public.url(), Data: filepath.Join(dir, "data"), Log: filepath.Join(dir, "output.log"),
		cluster: c, local: true,
	}
	if p := c.options.Placement; p != nil {
		n.local, n.Data = p.Here == public.host(), filepath.Join(cmp.Or(p.Data, c.Dir), name, "data")
	}
	return n
}

func (c *Cluster) newMirror(name string, public endpoint) (*Node, error) {
	n := c.newNode(name, public)
	n.Command = []string{c.Lantern, "mirror", "--policy", c.PolicyPath, "--data", n.Data, "--listen", public.listen}
	return n, os.MkdirAll(filepath.Dir(n.Log), 0o755)
}

func (c *Cluster) newOperator(number int, at place) *Node {
	o := c.options
	n := c.newNode(OperatorName(number), at.public)
	n.at, n.URL = at, c.publicURL(at)
	n.Number, n.Admin, n.ACME = number, at.admin.url(), n.URL+acmeDirectory
	if o.TLS {
		n.ACME = "https://" + at.https.dial + acmeDirectory
	}
	n.Config = filepath.Join(c.Dir, n.Name, "config.toml")
	n.Command = []string{c.Lantern, "operator", "--config", n.Config}
	liars := c.liesOf(number)
	if o.Hooks || len(liars) > 0 || slices.ContainsFunc(o.Events, func(e scenario.Event) bool {
		return needsHooks(e) && mayStrike(e, number)
	}) {
		n.Command[0] = o.Lab
		n.settings, n.reached = &faulty.Settings{Liars: liars}, map[faulty.Breakpoint]chan int{}
	}
	if want := o.Consortium.Cores; want > 0 {
		n.env = []string{"GOMAXPROCS=" + strconv.Itoa(want)}
		// Pinning is of use only if every operator can have cores of its own.
		if all := process.Cores(); o.Placement == nil && len(all) >= want*o.Everyone() {
			n.cores = all[(number-1)*want:][:want]
		}
	}
	return n
}

// liesOf returns an operator's [[liar]] tables, with the policy's batch numbers.
func (c *Cluster) liesOf(number int) []scenario.Liar {
	var liars []scenario.Liar
	for _, l := range c.options.Liars {
		if l.Operator != number {
			continue
		}
		l.Batches = slices.Clone(l.Batches)
		for i := range l.Batches {
			l.Batches[i] += c.FirstBatch
		}
		liars = append(liars, l)
	}
	return liars
}

// ReplaceFile writes a file atomically, since several supervisors may share a directory.
func ReplaceFile(path string, data []byte) error {
	return renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
