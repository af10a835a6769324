package cluster

import (
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

// plantingTime is a generous guess at how long plantHistory takes.
func plantingTime(table scenario.Consortium) time.Duration {
	const perBatch, perEntry = 15 * time.Millisecond, 5 * time.Microsecond
	entries := perEntry * time.Duration(table.HistoryEntries) / time.Duration(runtime.NumCPU())
	return time.Duration(table.History) * (perBatch + entries)
}

// plantHistory gives new operators the batches that closed before the run.
func (c *Cluster) plantHistory(nodes []*Node) error {
	// Beside the data directories, so that they can share its files.
	source, err := os.MkdirTemp(filepath.Dir(nodes[0].Data), "history-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	spec := history.Spec{Batches: c.FirstBatch, Entries: c.options.Consortium.HistoryEntries, Seed: c.options.Seed}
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
		return operator.Seed(dir.WAL, past.Latest, past.Lists)
	})
}
