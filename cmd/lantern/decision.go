package main

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2/maybe"
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/cli/decision"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func newDecisionDraftCommand() *cobra.Command {
	var (
		draft decision.Draft
		delay time.Duration
		out   string
	)
	cmd := &cobra.Command{
		Use:   "draft --policy FILE --data DIR --reason TEXT --out FILE (--batch N | --index N | --index-file FILE | --key-file FILE)...",
		Short: "For operators: write a decision to revoke, or to ask for early renewal",
		Long: `Write a decision to revoke entries or keys. A quorum of the operators sign it, and
anyone submits it. It takes in every other entry that the same requests have.

With --notice, the decision revokes nothing. It asks the owners to renew early,
each at its own moment, through ACME renewal information and lantern renew.`,
		Example: `  lantern revoke draft --policy policy.toml --data /var/lib/lantern --batch 4100-4103 --reason "Incident 7" --notice --out renew.decision
  lantern revoke draft --policy policy.toml --data /var/lib/lantern --index-file affected.txt --reason "Incident 7" --out revoke.decision`,
		Args: cobra.NoArgs,
	}
	load := policyFlag(cmd)
	flags := cmd.Flags()
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !draft.Notice && (flags.Changed("rate") || flags.Changed("start-in")) {
			return errors.New("--rate and --start-in have an effect only with --notice")
		}
		// Earlier releases of lantern renew cannot read a notice that has a reason.
		if err := request.CheckReason(draft.Reason); err != nil && (!draft.Notice || flags.Changed("reason")) {
			return fmt.Errorf("--reason: %w", err)
		}
		if _, err := os.Lstat(out); err == nil {
			return fmt.Errorf("%s exists, and may have approvals: choose another --out", out)
		}
		p, err := load()
		if err != nil {
			return err
		}
		if !flags.Changed("start-in") {
			delay = p.Period
		}
		draft.Now, draft.Start, draft.Notes = time.Now(), time.Now().Add(delay), cmd.ErrOrStderr()
		d, err := draft.Make(p)
		if err != nil {
			return err
		}
		cmd.Print(decision.Explain(p, d, false))
		return maybe.WriteFile(out, decision.Marshal(d), 0o644)
	}
	flags.StringVar(&draft.Data, "data", "", "an operator's data `directory`, which may be in use")
	flags.StringSliceVar(&draft.Batches, "batch", nil, "a whole batch: a `number`, or FIRST-LAST")
	flags.StringSliceVar(&draft.Indexes, "index", nil, "an entry's index in the log: a `number`, or FIRST-LAST")
	flags.StringArrayVar(&draft.IndexFiles, "index-file", nil, "a `file` with more indexes and ranges")
	flags.StringArrayVar(&draft.KeyFiles, "key-file", nil, "a `file` with compromised public keys, or certificates that have them")
	flags.StringVar(&draft.Reason, "reason", "", fmt.Sprintf("why, in one line of public `text` of up to %d ASCII characters, which the approvers sign; a revocation needs it", request.MaxReason))
	flags.BoolVar(&draft.Notice, "notice", false, "ask for early renewal, and revoke nothing")
	flags.Uint64Var(&draft.Rate, "rate", 0, "renewals to ask for in each batch (default: a quarter of the policy's capacity)")
	flags.DurationVar(&delay, "start-in", 0, "time until the renewals start, in which to sign and submit (default: one period)")
	flags.StringVar(&out, "out", "", "the `file` to write")
	require(cmd, "data", "out")
	cmd.MarkFlagsOneRequired("batch", "index", "index-file", "key-file")
	return cmd
}

// withDecision has cmd run on the decision in its arguments.
func withDecision(cmd *cobra.Command, load policyLoader, run func(*policy.Policy, *request.Decision) error) *cobra.Command {
	return runWith(cmd, load, func(p *policy.Policy, paths []string) error {
		// The operators judge a revocation's approvals by the batch that is open when it is sent.
		p = p.At(p.OpenBatch(time.Now()))
		d, err := decision.Load(p, paths...)
		if err != nil {
			return err
		}
		return run(p, d)
	})
}

func newDecisionShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show --policy FILE [--data DIR] DECISION...",
		Short: "For operators: say what a decision does, and who has signed any copy of it",
		Long: `Say what a decision does, and who has signed any copy of it.

With --data, also name the certificates that it covers, and count the sites that
have renewed. That reads the log from the first of them on.`,
		Args: cobra.MinimumNArgs(1),
	}
	all := cmd.Flags().Bool("all", false, "list every range, key and certificate")
	data := cmd.Flags().String("data", "", "an operator's data `directory`, which may be in use")
	return withDecision(cmd, policyFlag(cmd), func(p *policy.Policy, d *request.Decision) error {
		cmd.Print(decision.Explain(p, d, *all))
		if *data == "" {
			cmd.Println("Add --data to see whose certificates these are.")
			return nil
		}
		sites, err := decision.Sites(p, d, *data, *all)
		cmd.Print(sites)
		return err
	})
}

func newDecisionSignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --policy FILE --key FILE DECISION",
		Short: "For operators: add your approval to a decision's file",
		Long: `Add an operator's approval to a decision's file, with no network.

An approval cannot be taken back, and whoever has enough of them can submit the
decision. So first read what "lantern revoke show" says.`,
		Args: cobra.ExactArgs(1),
	}
	keyPath := cmd.Flags().String("key", "", "the operator's key `file`")
	record := trailFlag(cmd, keyPath)
	require(cmd, "key")
	return withDecision(cmd, policyFlag(cmd), func(p *policy.Policy, d *request.Decision) error {
		k, err := keys.Load(*keyPath)
		if err != nil {
			return err
		}
		number, err := k.Number(p)
		if err == nil {
			err = d.Approve(p, number, k.Cosign)
		}
		if err == nil {
			err = record(trail.SignDecision, append([]any{"operator", number}, trail.OfDecision(d, d.Approved(p))...)...)
		}
		if err != nil {
			return err
		}
		cmd.Print(decision.Explain(p, d, false))
		return maybe.WriteFile(cmd.Flags().Arg(0), decision.Marshal(d), 0o644)
	})
}

func newDecisionSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit --policy FILE DECISION...",
		Short: "For operators: carry out a decision, with the approvals of all the given copies",
		Long: `Carry out a decision, with the approvals of all the given copies of it.

For a revocation, the exit status is 0 once signed lists have all of it, which takes
until the next close. It is 3 if all is acknowledged and that wait is cut short.
After a failure, run the same command again.`,
		Args: cobra.MinimumNArgs(1),
	}
	// Of an operator's two approvals a merge keeps the one that verifies, so it needs the keys in force.
	load := policyFlag(cmd)
	current := func() (*policy.Policy, error) {
		p, err := load()
		if err != nil {
			return nil, err
		}
		c := client.New(p, client.Options{})
		c.LearnAmendments(cmd.Context())
		return c.Policy(), nil
	}
	return withDecision(cmd, current, func(p *policy.Policy, d *request.Decision) error {
		c := client.New(p, client.Options{})
		if d.IsNotice() {
			took, err := c.Announce(cmd.Context(), d)
			if errors.Is(err, client.ErrUnsure) {
				cmd.PrintErrf("Warning: %v. Submit this again once they are.\n", err)
				err = nil
			}
			if err == nil {
				cmd.Printf("Operators %v now ask for the renewals. The others will fetch it from them.\n", took)
				cmd.Printf("Revoke no sooner than %s, unless the fault is urgent.\n", decision.RevokeFrom(p, d, time.Now()).Format(time.RFC3339))
			}
			return err
		}
		var once sync.Once
		batch, err := c.Enact(cmd.Context(), d, func(ack client.Ack) {
			once.Do(func() {
				cmd.PrintErrf("Acknowledged. Waiting: batch %d closes at %s.\n", ack.Receipt.Batch, p.Close(ack.Receipt.Batch).Format(time.RFC3339))
			})
		})
		switch {
		case errors.Is(err, client.ErrAlreadyRevoked):
			cmd.Println("Nothing to do: all of it is revoked, or has expired.")
		case err != nil:
			return err
		default:
			cmd.Printf("All of it is revoked, as of batch %d.\n", batch)
		}
		return nil
	})
}
