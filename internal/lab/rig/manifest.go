package rig

import (
	"encoding/json"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/lab/cluster"
)

// WriteManifest describes the running rig in the file cluster.json of its
// directory, which appears whole or not at all, and returns that file's path.
func (r *Rig) WriteManifest() (string, error) {
	type node struct {
		*cluster.Node
		PID int `json:"pid"`
	}
	describe := func(nodes []*cluster.Node) []node {
		list := []node{}
		for _, n := range nodes {
			list = append(list, node{n, n.PID()})
		}
		return list
	}
	text, err := json.MarshalIndent(struct {
		Version   int    `json:"version"`
		Policy    string `json:"policy"`
		Lantern   string `json:"lantern"`
		Sites     string `json:"sites"`
		TLSRoot   string `json:"tls_root,omitempty"`
		ACME      string `json:"acme_directory,omitempty"`
		Operators []node `json:"operators"`
		Workers   []node `json:"workers,omitempty"`
		Mirrors   []node `json:"mirrors"`
	}{1, r.PolicyPath, r.Lantern, r.Sites.URL(), r.TLSRoot, r.Directory(), describe(r.Operators), describe(r.Workers), describe(r.Mirrors)}, "", "  ")
	if err != nil {
		return "", err
	}
	path := filepath.Join(r.Dir, ManifestName)
	return path, cluster.ReplaceFile(path, append(text, '\n'))
}

// ManifestName is the name of the file that WriteManifest writes.
const ManifestName = "cluster.json"
