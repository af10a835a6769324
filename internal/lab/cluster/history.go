package cluster

import (
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// plantingTime is a generous guess at how long plantHistory takes.
func plantingTime(table scenario.Consortium) time.Duration {
	const perBatch, perEntry = 15 * time.Millisecond, 5 * time.Microsecond
	entries := perEntry * time.Duration(table.HistoryEntries) / time.Duration(runtime.NumCPU())
	if len(table.HistoryKeys) > 0 {
		entries *= time.Duration(10 * table.Operators)
	}
	return time.Duration(table.History)*(perBatch+entries) + 10*perEntry*time.Duration(table.HistoryAccounts)
}

// plantPast gives new operators a history with requests. Each writes its own, since none of those files can be shared.
func (c *Cluster) plantPast(nodes []*Node) error {
	table := c.options.Consortium
	past := history.Past{Batches: c.FirstBatch, Entries: table.HistoryEntries, Accounts: table.HistoryAccounts, Seed: c.options.Seed, Keys: table.HistoryKeys}
	return atOnce(nodes, func(_ int, n *Node) error {
		dir, err := datadir.Open(n.Data, c.Policy, n.Number)
		if err != nil {
			return err
		}
		defer dir.Close()
		return past.Write(c.alive, dir, c.Policy, c.Keys[:len(c.Policy.Operators)])
	})
}

// plantHistory gives new operators the batches that closed before the run.
func (c *Cluster) plantHistory(nodes []*Node) error {
	if len(c.options.Consortium.HistoryKeys) > 0 {
		return c.plantPast(nodes)
	}
	// Beside the data directories, so that they can share its files.
	source, err := os.MkdirTemp(filepath.Dir(nodes[0].Data), "history-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	spec := history.Spec{Batches: c.FirstBatch, Entries: c.options.Consortium.HistoryEntries, Seed: c.options.Seed}
	if spec.Amendment, err = c.turningAmendment(); err != nil {
		return err
	} else if spec.Amendment != nil {
		spec.Format2 = spec.Batches - 2 // so that it is in force from the run's first batch
	}
	past, err := history.Build(c.alive, source, c.Policy, c.Keys[:len(c.Policy.Operators)], spec)
	if err != nil {
		return err
	}
	return atOnce(nodes, func(_ int, n *Node) error {
		dir, err := datadir.Open(n.Data, c.Policy, n.Number)
		if err != nil {
			return err
		}
		defer dir.Close()
		if err := history.Plant(source, dir.Log); err != nil {
			return err
		}
		return past.Seed(n.Data, c.Policy)
	})
}

// turningAmendment returns what a history, which is in format 2, must record to reach the scenario's policy; or nil.
// Every machine makes the same.
func (c *Cluster) turningAmendment() (a *policy.Amendment, err error) {
	p, values := c.Policy, c.Policy.Edit()
	if c.chooseForms(&values); values.NeedsSlices() {
		a, err = p.Draft(values, p.Close(c.FirstBatch))
	}
	for i := 0; a != nil && err == nil && i < p.Quorum; i++ {
		a, err = a.Approve(p, i+1, c.Keys[i].Cosign)
	}
	return a, err
}
