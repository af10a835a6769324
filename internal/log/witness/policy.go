// Package witness has outside witnesses cosign the log's checkpoints, as C2SP tlog-witness specifies,
// and holds certificates and windows to those cosignatures.
//
// A witness cosigns only a log that extends all that it has cosigned. So it vouches for at most one side
// of a fork, and each witness counts by itself, whichever checkpoint it has seen last.
package witness

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/transparency-dev/formats/witness"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
)

// A Policy names witnesses, and says which sets of them are enough.
type Policy struct {
	quorum    witness.Group
	witnesses []witness.Witness // each once
}

// Load reads a witness policy in the format of Sigsum and Tessera. With no path it returns nil.
func Load(path string) (*Policy, error) {
	if path == "" {
		return nil, nil //nolint:nilnil // Witnesses are optional wherever they are named.
	}
	return userfile.Load(path, parse)
}

func parse(data []byte) (*Policy, error) {
	quorum, err := witness.ParsePolicy([]byte(strings.TrimPrefix(string(data), "\ufeff")))
	if err != nil {
		return nil, err
	}
	p := &Policy{quorum: quorum}
	if met(quorum, func(witness.Witness) bool { return false }) {
		return nil, errors.New("its quorum needs no witness")
	}
	return p, p.add(quorum)
}

// add lists a group's witnesses. One that appeared twice would count twice.
func (p *Policy) add(g witness.Group) error {
	for _, member := range g.Components {
		switch m := member.(type) {
		case witness.Group:
			if err := p.add(m); err != nil {
				return err
			}
		case witness.Witness:
			if u, _ := url.Parse(m.URL); u == nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
				return fmt.Errorf("witness %s: want an http or https URL", m.Key.Name())
			}
			if slices.ContainsFunc(p.witnesses, func(w witness.Witness) bool { return path(w) == path(m) }) {
				return fmt.Errorf("witness %s counts twice towards the quorum", m.Key.Name())
			}
			p.witnesses = append(p.witnesses, m)
		}
	}
	return nil
}

// met reports whether the witnesses that vouch satisfy a group.
func met(g witness.Group, vouches func(witness.Witness) bool) bool {
	count := 0
	for _, member := range g.Components {
		inner, isGroup := member.(witness.Group)
		if isGroup && met(inner, vouches) || !isGroup && vouches(member.(witness.Witness)) {
			count++
		}
	}
	return count >= g.N
}

func path(w witness.Witness) string { return api.WitnessedPath(w.Key.KeyHash()) }

// cosigned returns the log of a checkpoint that has the witness's signature, and is of the given origin.
func cosigned(w witness.Witness, origin string, checkpoint []byte) (log mtc.Subtree, _ note.Signature, err error) {
	n, err := note.Open(checkpoint, note.VerifierList(w.Key))
	if err != nil {
		return log, note.Signature{}, fmt.Errorf("no valid cosignature by its key: %w", err)
	}
	var root string
	if rest, ours := strings.CutPrefix(n.Text, origin+"\n"); !ours {
		return log, note.Signature{}, errors.New("the checkpoint is of another log")
	} else if _, err = fmt.Sscanf(rest, "%d\n%s\n", &log.End, &root); err != nil {
		return log, note.Signature{}, fmt.Errorf("malformed checkpoint: %w", err)
	}
	hash, err := tlog.ParseHash(root)
	log.Hash = mtc.Hash(hash)
	return log, n.Sigs[0], err
}
