package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/relay"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

// currentPolicy is the path of the policy file with the amendments so far.
func (c *Cluster) currentPolicy() string { return filepath.Join(c.Dir, "current.toml") }

func (n *Node) keyFile() string     { return filepath.Join(filepath.Dir(n.Config), "keys.pem") }
func (n *Node) nextKeyFile() string { return filepath.Join(filepath.Dir(n.Config), "next.pem") }

// isNewcomer reports whether only an amendment can start the node.
func (n *Node) isNewcomer() bool { return n.Number > n.cluster.options.Consortium.Operators }

// amendAll makes the options' amendments, with the commands that people would run.
func (c *Cluster) amendAll(ctx context.Context) {
	for i, a := range c.options.Amendments {
		if !pace.Until(ctx, a.Due(c.Policy, c.FirstBatch)) {
			return
		}
		if err := c.amend(ctx, a, filepath.Join(c.Dir, fmt.Sprintf("%d.amendment", i+1))); err != nil {
			c.report(Fault{Action: errorAction, Detail: fmt.Sprintf("amendment %d: %v", i+1, err)})
			return
		}
	}
}

func (c *Cluster) amend(ctx context.Context, a scenario.Amendment, file string) error {
	p, err := c.fetchPolicy(ctx)
	if err != nil {
		return err
	}
	changes, signers, err := c.changesOf(p, a)
	if err != nil {
		return err
	}
	commands := [][]string{append([]string{"draft", "--offline", "--out", file}, changes...)}
	for _, key := range signers {
		commands = append(commands, []string{"sign", "--key", key, file})
	}
	for _, command := range append(commands, []string{"submit", file}) {
		if _, err := c.lanternAmend(ctx, c.currentPolicy(), command...); err != nil {
			return err
		}
	}
	if p, err = c.fetchPolicy(ctx); err != nil {
		return err
	}
	c.report(Fault{Action: amendAction, Batch: new(p.First()), Detail: fmt.Sprintf("%d seats %v", p.Revision(), p.Members())})
	for _, number := range a.Add {
		n := c.Operator(number)
		if err := n.initData(); err != nil {
			return err
		}
		if err := n.Start(); err != nil {
			return err
		}
	}
	return nil
}

// changesOf returns the flags that draft an amendment, and the key files that sign it:
// those of the first quorum of operators, and the new ones.
func (c *Cluster) changesOf(p *policy.Policy, a scenario.Amendment) (flags, signers []string, err error) {
	for _, o := range p.Operators[:p.Quorum] {
		if n := c.Operator(o.Number); o.PeerKey.Equal(c.Keys[o.Number-1].Public().PeerKey) {
			signers = append(signers, n.keyFile())
		} else {
			signers = append(signers, n.nextKeyFile())
		}
	}
	for _, number := range a.Remove {
		flags = append(flags, "--remove", strconv.Itoa(number))
	}
	for _, number := range slices.Concat(a.Add, a.Rotate) {
		n := c.Operator(number)
		flag, key, member := "--update", n.nextKeyFile(), c.describe(number, c.nextKeys(number))
		if slices.Contains(a.Add, number) {
			flag, key, member = "--add", n.keyFile(), c.describe(number, c.Keys[number-1])
			member.PeerAddress, err = c.approach(member)
		} else {
			member.PeerAddress = p.Latest(number).PeerAddress
		}
		if err != nil {
			return nil, nil, err
		}
		public := filepath.Join(filepath.Dir(n.Config), "operator.toml")
		if err := ReplaceFile(public, member.Marshal()); err != nil {
			return nil, nil, err
		}
		flags, signers = append(flags, flag, public), append(signers, key)
	}
	if a.Capacity != 0 {
		flags = append(flags, "--capacity", strconv.FormatUint(a.Capacity, 10))
	}
	if a.Lifetime != 0 {
		flags = append(flags, "--lifetime", strconv.FormatUint(a.Lifetime, 10))
	}
	return flags, signers, nil
}

func (c *Cluster) nextKeys(number int) *keys.Keys { return c.keysOf(number, "next ") }

// approach returns the address at which the others dial a newcomer. Their configurations
// have no relay for it, so one relay gives them all the distance of operator 1.
func (c *Cluster) approach(newcomer policy.Operator) (string, error) {
	w := c.network
	if !w.relayed() {
		return newcomer.PeerAddress, nil
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	r := relay.New(newcomer.PeerAddress, w.paths[route{1, newcomer.Number}], w.paths[route{newcomer.Number, 1}])
	c.background.Go(func() { r.Serve(c.alive, ln) })
	return ln.Addr().String(), nil
}

// fetchPolicy writes the current policy file. It waits out a time when no operator answers.
func (c *Cluster) fetchPolicy(ctx context.Context) (*policy.Policy, error) {
	var text []byte
	var err error
	if !pace.Poll(ctx, 4*pollInterval, func() bool {
		text, err = c.lanternAmend(ctx, c.PolicyPath, "fetch")
		return err == nil
	}) {
		return nil, cmp.Or(err, context.Cause(ctx))
	}
	if err := ReplaceFile(c.currentPolicy(), text); err != nil {
		return nil, err
	}
	return policy.Parse(text)
}

func (c *Cluster) lanternAmend(ctx context.Context, policyFile string, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, c.Lantern, slices.Concat([]string{"amend"}, args, []string{"--policy", policyFile})...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("lantern amend %s: %w: %s", args[0], err, &complaints)
	}
	return out, nil
}

// givePolicy gives a new or rebuilt operator the current policy file, if there is one.
func (n *Node) givePolicy() error {
	current, err := os.ReadFile(n.cluster.currentPolicy())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	cfg, unread := config.Load(n.Config)
	if err := errors.Join(err, unread); err != nil {
		return err
	}
	cfg.Policy = filepath.Join(filepath.Dir(n.Config), "policy.toml")
	text, err := cfg.Marshal()
	if err != nil {
		return err
	}
	return errors.Join(ReplaceFile(cfg.Policy, current), ReplaceFile(n.Config, text))
}
