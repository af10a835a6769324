package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// trustedSubtrees is the output of lantern heads.
type trustedSubtrees struct {
	Version   int              `json:"version"`
	CAID      string           `json:"ca_id"`
	LogNumber int              `json:"log_number"`
	Window    uint64           `json:"window"`
	Closed    time.Time        `json:"closed"`
	Subtrees  []trustedSubtree `json:"subtrees"`
}

type trustedSubtree struct {
	Batch uint64 `json:"batch"`
	mtc.Subtree
	Signers policy.Set `json:"signers"`
}

func newHeadsCommand() *cobra.Command {
	var trust trustFlags
	cmd := &cobra.Command{
		Use:   "heads --policy FILE",
		Short: "Export the live batch heads as trusted subtrees",
		Long: `Print the head of every live batch that is not empty, as JSON, in the log's order.

These are the trusted subtrees that a stock Merkle Tree Certificate verifier,
such as BoringSSL's, is configured with. Such a verifier ignores a certificate's
list of validators: a quorum validated and a quorum signed, but they need not be
the same operators unless "signers" lists them all.

` + trustHelp,
		Example: `  lantern heads --policy policy.toml --state lantern.view > heads.json`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, u, err := trust.open()
			if err == nil && trust.view == "" {
				err = u.Refresh(cmd.Context())
			}
			if err != nil {
				return err
			}
			out := json.NewEncoder(cmd.OutOrStdout())
			out.SetIndent("", "  ")
			return out.Encode(subtreesOf(p, u.Verifier().View()))
		},
	}
	trust.addTo(cmd)
	return cmd
}

func subtreesOf(p *policy.Policy, view window.View) trustedSubtrees {
	w := view[0]
	all := trustedSubtrees{
		Version: 1, CAID: p.CAID, LogNumber: mtc.LogNumber, Window: w.Number, Closed: p.Close(w.Number), Subtrees: []trustedSubtree{},
	}
	for i, head := range w.Batches {
		if batch := w.First() + uint64(i); head.Size() > 0 {
			all.Subtrees = append(all.Subtrees, trustedSubtree{batch, head, view.Signers(batch)})
		}
	}
	return all
}
