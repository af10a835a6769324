package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/chromium"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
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
	// A certificate in those subtrees fails if either of these has it.
	Revoked     []revocation.Range `json:"revoked"`
	RevokedKeys []mtc.Hash         `json:"revoked_keys"`
}

type trustedSubtree struct {
	chromium.Subtree
	Draft   mtc.Draft  `json:"draft"` // that the batch's certificates follow
	Signers policy.Set `json:"signers"`
}

func newHeadsCommand() *cobra.Command {
	var (
		trust  trustFlags
		dir    string
		follow bool
	)
	cmd := &cobra.Command{
		Use:   "heads --policy FILE [--chromium DIR [--follow]]",
		Short: "Export the live batch heads, for Chromium or another verifier",
		Long: `Verify the newest window, and print as JSON the subtrees of every live batch: its
head if it has entries, or in format 3 its two. They are in order of start, and
then of end. The verifier must also refuse the ranges of indexes in "revoked", and
each key whose SHA-256, or that of its negated point, is in "revoked_keys".

These are the trusted subtrees that a stock Merkle Tree Certificate verifier,
such as BoringSSL's, is configured with. Such a verifier ignores a certificate's
list of validators: a quorum validated and a quorum signed, but they need not be
the same operators unless "signers" lists them all.

--chromium writes the heads into a profile for Chromium ` + chromium.Versions + ` instead. It marks as
revoked what the consortium has revoked, and each entry whose signing validators
are short of a quorum. For that it reads, once, the batches that some operator
has not signed, and every live batch while any key is listed as compromised.

With --follow it keeps running, and writes the profile again at every batch.
Chromium reads the profile when it starts, so restart the browser once a day.

` + trustHelp,
		Example: `  lantern heads --policy policy.toml --state lantern.view > heads.json
  lantern heads --policy policy.toml --chromium ~/lantern-profile --follow`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := trust.policy()
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("chromium") {
				return writeProfile(cmd, &trust, &chromium.Profile{Dir: dir, Policy: p}, follow)
			} else if follow {
				return errors.New("--follow needs --chromium")
			}
			u, err := trust.newest(cmd, p)
			if err != nil {
				return err
			}
			return printJSON(cmd, subtreesOf(p, u.Verifier().View()))
		},
	}
	trust.addTo(cmd)
	cmd.Flags().StringVar(&dir, "chromium", "", "write a Chromium profile into this `directory`, made if missing")
	cmd.Flags().BoolVar(&follow, "follow", false, "keep the profile up to date, until interrupted")
	cmd.MarkFlagsMutuallyExclusive("follow", "view")
	cobra.CheckErr(cmd.MarkFlagDirname("chromium"))
	refuseEmpty(cmd)
	return cmd
}

// newest returns an updater with the view of --view, or else the best that the sources have.
func (f *trustFlags) newest(cmd *cobra.Command, p *policy.Policy) (*mtctls.Updater, error) {
	u, err := f.open(p)
	if err == nil && f.view == "" {
		err = u.Refresh(cmd.Context())
	}
	if err != nil {
		return nil, err
	}
	f.warnIfOverdue(cmd, u.Verifier(), "is not among these heads")
	return u, nil
}

func writeProfile(cmd *cobra.Command, trust *trustFlags, profile *chromium.Profile, follow bool) (err error) {
	if trust.view == "" {
		state, err := profile.StateFile()
		if err != nil {
			return err
		}
		trust.options.StateFile = cmp.Or(trust.options.StateFile, state)
		if profile.Log, err = logsearch.Open(profile.Policy, trust.options.Sources); err != nil {
			return err
		}
	}
	u, err := trust.newest(cmd, profile.Policy)
	if err != nil {
		return err
	}
	view, progress := u.Verifier().View(), newProgress(cmd)
	profile.Progress = func(done, total int) {
		progress("Read %d of the %d batches that may have entries to refuse.", done, total)
	}
	short, err := profile.Write(cmd.Context(), view, time.Now())
	if err != nil {
		return err
	}
	if draft := view.Newest(profile.Policy).MTCDraft; draft != mtc.Draft5 {
		cmd.PrintErrf("Warning: the consortium's new certificates follow draft %d, and Chromium %s reads only draft 5.\n", draft, chromium.Versions)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), `The profile trusts batches %d to %d, less %d revoked indexes and %d compromised keys.
Entries revoked for lack of signing validators: %d.
Start Chromium %s with it. It reads the heads a moment after it starts, so reload a page that it refuses at first.

  chromium --user-data-dir='%s' --enable-features=%s
`, view[0].First(), view[0].Number, view[0].Revoked().Count(), len(view[0].Revoked().Keys()), short, chromium.Versions, strings.ReplaceAll(profile.Dir, "'", `'\''`), chromium.Features)
	if err == nil && follow {
		profile.Follow(cmd.Context(), u, view, func(err error) { cmd.PrintErrf("Warning: the profile is falling behind: %v\n", err) })
	}
	return err
}

func subtreesOf(p *policy.Policy, view window.View) trustedSubtrees {
	w := view[0]
	all := trustedSubtrees{
		Version: 1, CAID: p.CAID, LogNumber: mtc.LogNumber, Window: w.Number, Closed: p.Close(w.Number), Subtrees: []trustedSubtree{},
		Revoked: slices.AppendSeq([]revocation.Range{}, w.Revoked().Ranges()), RevokedKeys: append([]mtc.Hash{}, w.Revoked().Keys()...),
	}
	for _, s := range chromium.Subtrees(w.Window) {
		signers := view.Signers(s.Batch) | view.SignersOf(p, s.End-1) // The subtree may have no entry of its own.
		all.Subtrees = append(all.Subtrees, trustedSubtree{s, view.Newest(p).At(s.Batch).MTCDraft, signers})
	}
	return all
}
