package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/google/renameio/v2/maybe"
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/amend"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/policy"
)

func newAmendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "amend",
		Short: "Change the policy: operators, keys, addresses and limits",
		Long: `Change the policy. Anyone drafts an amendment, a quorum of the operators sign it
offline, and anyone submits it. The holder of each new key signs it too.

The next window records it, and it is in force two batches later. Verifiers,
mirrors and owners follow by themselves, from the policy file that they have.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newAmendDraftCommand(), newAmendShowCommand(), newAmendSignCommand(), newAmendSubmitCommand(), newAmendFetchCommand(),
		newAmendRetiredCommand())
	return cmd
}

// consortiumFlags gives cmd the flags --policy and --source.
func consortiumFlags(cmd *cobra.Command) func() (*amend.Consortium, error) {
	load := policyFlag(cmd)
	sources := cmd.Flags().StringSlice("source", nil, "the `URL` of a mirror or operator to ask about amendments; may be repeated (default: the operators)")
	return func() (*amend.Consortium, error) {
		p, err := load()
		if err != nil {
			return nil, err
		}
		return amend.Reach(p, *sources)
	}
}

func newAmendDraftCommand() *cobra.Command {
	var (
		changes          amend.Changes
		expires          time.Duration
		offline, instant bool
		out, sharedURL   string
	)
	cmd := &cobra.Command{
		Use:   "draft --policy FILE --out FILE CHANGE...",
		Short: "Write an unsigned amendment of the newest policy",
		Example: `  lantern amend draft --policy policy.toml --remove 3 --add newcomer/operator.toml --out replace.amendment
  lantern amend draft --policy policy.toml --update new/operator.toml --out rotate.amendment
  lantern amend draft --policy policy.toml --url 2=https://ca.example.net --capacity 2000000 --out move.amendment`,
		Args: cobra.NoArgs,
	}
	runWith(cmd, consortiumFlags(cmd), func(c *amend.Consortium, _ []string) (err error) {
		p := c.Policy
		if !offline {
			if p, err = c.Newest(cmd.Context()); err != nil {
				return err
			}
		}
		if expires < p.Period {
			return fmt.Errorf("--expires %v leaves no batch to record it: the period is %v", expires, p.Period)
		}
		if _, err := os.Lstat(out); err == nil {
			return fmt.Errorf("%s exists, and may have signatures: choose another --out, or move it away", out)
		}
		changes.CAAIdentities = lowerNames(changes.CAAIdentities)
		if cmd.Flags().Changed("instant") {
			changes.Instant = &instant
		}
		if cmd.Flags().Changed("shared-url") {
			changes.SharedURL = &sharedURL
		}
		proposal, err := amend.Draft(p, changes, time.Now().Add(expires))
		if err != nil {
			return err
		}
		cmd.Print(proposal.Explain(time.Now()))
		return maybe.WriteFile(out, proposal.Marshal(), 0o644)
	})
	flags := cmd.Flags()
	flags.IntSliceVar(&changes.Remove, "remove", nil, "empty the seat of the operator with this `number`")
	flags.StringArrayVar(&changes.Add, "add", nil, "seat the newcomer whose public `file` this is")
	flags.StringArrayVar(&changes.Update, "update", nil, "give a member the keys, name and addresses in this public `file`")
	flags.StringArrayVar(&changes.Names, "name", nil, "rename an operator: `NUMBER=NAME`")
	flags.StringArrayVar(&changes.URLs, "url", nil, "move an operator's public interface: `NUMBER=URL`")
	flags.StringArrayVar(&changes.ACMEURLs, "acme-url", nil, "move an operator's ACME server: `NUMBER=URL`, or NUMBER= for its own URL")
	flags.StringArrayVar(&changes.PeerAddresses, "peer-address", nil, "move an operator's peer address: `NUMBER=HOST:PORT`")
	flags.Uint64Var(&changes.Capacity, "capacity", 0, "entries that one batch may have")
	flags.Uint64Var(&changes.Lifetime, "lifetime", 0, "batches for which a request counts")
	flags.StringSliceVar(&changes.CAAIdentities, "caa-identity", nil, "a domain `name` by which CAA records allow this CA; give the whole new list")
	flags.StringVar(&sharedURL, "shared-url", "", "the `URL` of the consortium's own name, under which every operator serves ACME, or \"\" to stop offering it")
	flags.BoolVar(&instant, "instant", false, "trust a certificate before its batch closes, or with =false stop that")
	flags.Uint8Var((*uint8)(&changes.Draft), "draft", 0, "the `number` of the draft that new certificates follow, 5 or 9")
	flags.DurationVar(&expires, "expires", 7*24*time.Hour, "how long the operators have to sign and submit it")
	flags.BoolVar(&offline, "offline", false, "ask no one: the policy file has every amendment so far")
	flags.StringVar(&out, "out", "", "the `file` to write")
	require(cmd, "out")
	cmd.MarkFlagsMutuallyExclusive("offline", "source")
	return cmd
}

func newAmendShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show --policy FILE AMENDMENT...",
		Short:   "Say what an amendment changes, and who has signed it",
		Long:    "Say what an amendment changes, and who has signed any of the given copies of it.\nIt needs no network.",
		Example: "  lantern amend show --policy policy.toml replace.amendment",
		Args:    cobra.MinimumNArgs(1),
	}
	return runWith(cmd, policyFlag(cmd), func(p *policy.Policy, paths []string) error {
		proposal, err := amend.Load(p, paths...)
		if err == nil {
			cmd.Print(proposal.Explain(time.Now()))
		}
		return err
	})
}

func newAmendSignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --policy FILE --key FILE AMENDMENT",
		Short: "Add an operator's signature to an amendment's file",
		Long: `Add a signature to an amendment's file, with no network. A key in force approves
the amendment. A key that the amendment brings in proves that you have it.

An approval cannot be taken back before the amendment expires, so first read
what "lantern amend show" says.`,
		Example: "  lantern amend sign --policy policy.toml --key operator.key replace.amendment",
		Args:    cobra.ExactArgs(1),
	}
	keyPath := cmd.Flags().String("key", "", "the operator's key `file`")
	record := trailFlag(cmd, keyPath)
	require(cmd, "key")
	return runWith(cmd, policyFlag(cmd), func(p *policy.Policy, paths []string) error {
		proposal, err := amend.Load(p, paths...)
		if err != nil {
			return err
		}
		k, err := keys.Load(*keyPath)
		if err != nil {
			return err
		}
		added, err := proposal.Sign(k)
		if err == nil {
			err = record(trail.SignAmendment, "amendment", proposal.Amendment.Hash(), "signed", added, "changes", proposal.After.Changes())
		}
		if err != nil {
			return err
		}
		if err := maybe.WriteFile(paths[0], proposal.Marshal(), 0o644); err != nil {
			return err
		}
		cmd.Print(proposal.Explain(time.Now()), "\n")
		for _, line := range added {
			cmd.Println(line)
		}
		return nil
	})
}

func newAmendSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit --policy FILE AMENDMENT...",
		Short: "Give a signed amendment to the operators, and wait until it is recorded",
		Long: `Give an amendment to the operators, with the signatures of all the given copies of
it. The exit status is 0 once a signed window has recorded it, which takes until
the next close.`,
		Example: "  lantern amend submit --policy policy.toml signed/*.amendment",
		Args:    cobra.MinimumNArgs(1),
	}
	noWait := cmd.Flags().Bool("no-wait", false, "stop once an operator says that it has taken the amendment; exit with 3 if none can tell")
	return runWith(cmd, consortiumFlags(cmd), func(c *amend.Consortium, paths []string) error {
		p := c.Policy
		proposal, err := amend.Load(p, paths...)
		if err != nil {
			return err
		}
		switch err := c.Submit(cmd.Context(), proposal, cmd.OutOrStdout()); {
		case errors.Is(err, amend.ErrUnconfirmed) && *noWait:
			return exitError{unsureStatus, err}
		case errors.Is(err, amend.ErrUnconfirmed):
			cmd.Println(err)
		case err != nil || *noWait:
			return err
		}
		cmd.Printf("Waiting for a window to record it. The next close is at %s.\n", p.Close(p.OpenBatch(time.Now())).Format(time.RFC3339))
		made, err := c.Await(cmd.Context(), proposal)
		if err != nil {
			return err
		}
		cmd.Printf("Window %d recorded it as amendment %d. It is in force from batch %d, which opens at %s.%s\n",
			made.First()-policy.Delay, made.Revision(), made.First(), made.Opening(made.First()).Format(time.RFC3339), keepKeys(made))
		return nil
	})
}

// keepKeys returns what to tell of the keys that p retires, if any.
func keepKeys(p *policy.Policy) string {
	if p.Rekeyed()|p.Previous().Members()&^p.Members() == 0 {
		return ""
	}
	return " The log needs the old keys for longer than that: `lantern amend retired` says when they may go."
}

func newAmendRetiredCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retired --policy FILE --key FILE",
		Short: "Say whether an operator's old keys may be destroyed",
		Long: `Say whether the log has gone on without a key file. The exit status is 0 only if
an amendment has retired the keys, and a signed window under the new policy is
published. Until then, keep them, and keep the operator running with them: the
log may stop for good without them, whatever the time is. Three other operators must
also have the keys' signature on each live window that lists them.`,
		Example: "  lantern amend retired --policy policy.toml --key operator.key && mv next.key operator.key",
		Args:    cobra.NoArgs,
	}
	keyPath := cmd.Flags().String("key", "", "the old key `file`")
	require(cmd, "key")
	return runWith(cmd, consortiumFlags(cmd), func(c *amend.Consortium, _ []string) error {
		k, err := keys.Load(*keyPath)
		if err != nil {
			return err
		}
		p, err := c.Retired(cmd.Context(), k)
		if err == nil {
			cmd.Printf("Amendment %d retired %s, and window %d is published. The file may be destroyed.\n", p.Revision(), *keyPath, p.First())
		}
		return err
	})
}

// unsureStatus is that of a command that has done what it can, and cannot tell the rest.
const unsureStatus = 3

func newAmendFetchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch --policy FILE",
		Short: "Print the policy file with every amendment so far",
		Long: `Print the policy file with every amendment that the log has recorded. It serves
wherever the founding file does. A newcomer starts from it, and so does an
operator that is rebuilt.

The exit status is 3 if too few operators can say that there is no later amendment,
as after an outage. The file then has those that were proved.`,
		Example: "  lantern amend fetch --policy policy.toml > current.toml",
		Args:    cobra.NoArgs,
	}
	return runWith(cmd, consortiumFlags(cmd), func(c *amend.Consortium, _ []string) error {
		p, unsure := c.Newest(cmd.Context())
		if _, err := cmd.OutOrStdout().Write(p.Marshal()); err != nil {
			return err
		}
		if unsure != nil {
			cmd.PrintErrf("Amendments: at least %d. Revision hash: %s\n", p.Revision(), p.RevisionHash())
			return exitError{unsureStatus, unsure}
		}
		cmd.PrintErrf("Amendments: %d. Revision hash: %s\n", p.Revision(), p.RevisionHash())
		return nil
	})
}
