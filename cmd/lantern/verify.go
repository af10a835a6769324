package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/witness"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func newVerifyCommand() *cobra.Command {
	var (
		trust     trustFlags
		name, at  string
		witnesses string
		offline   bool
	)
	cmd := &cobra.Command{
		Use:   "verify --policy FILE [--name NAME] CERTIFICATE",
		Short: "Check a certificate as a relying party would",
		Long: `Check that a certificate, in PEM or DER, is in date and for the name, that its
proof leads to a signed head of the log, that a quorum of the operators which
validated it have signed that head, and that it is not revoked. The exit status
is 0 only if all that holds.

The compact form needs a window. The standalone form carries the signatures, so
--offline can check it by the policy alone, for all but revocation.

` + trustHelp,
		Example: `  lantern verify --policy policy.toml --name example.com cert.pem
  lantern verify --policy policy.toml --offline standalone.pem
  lantern verify --policy policy.toml --source https://mirror.example.org cert.pem
  lantern verify --policy policy.toml --view saved.view --at 2027-03-02T12:00:00Z cert.pem`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			der, err := userfile.Load(args[0], userfile.Certificate)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("name") {
				if name, err = userfile.Name(name); err != nil {
					return fmt.Errorf("--name: %w", err)
				}
			}
			if at != "" {
				now, err := parseTime("--at", at)
				if err != nil {
					return err
				}
				trust.options.Now = func() time.Time { return now }
			}
			if trust.witnesses, err = witness.Load(witnesses); err != nil {
				return err
			}
			return trust.verify(cmd, der, name, offline)
		},
	}
	trust.addTo(cmd)
	cmd.Flags().StringVar(&name, "name", "", "a DNS `name` that the certificate must cover")
	cmd.Flags().StringVar(&at, "at", "", "check at this `time` (RFC 3339) and not now")
	cmd.Flags().BoolVar(&offline, "offline", false, "ask no one: use the policy alone, and --view or --state if given")
	cmd.Flags().StringVar(&witnesses, "witnesses", "", witnessesHelp)
	cmd.MarkFlagsMutuallyExclusive("offline", "source")
	cmd.MarkFlagsMutuallyExclusive("offline", "witnesses")
	cmd.MarkFlagsMutuallyExclusive("view", "witnesses")
	refuseEmpty(cmd)
	return cmd
}

func parseTime(flag, text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%s %q: want a time with an offset, such as 2027-03-01T00:00:00Z", flag, text)
	}
	return t, nil
}

const trustHelp = `Windows come from the operators, from --source, or with no network from
--view. Whatever their source, they count only with a quorum of signatures.`

// trustFlags say which consortium to trust, and where its windows come from.
type trustFlags struct {
	policy  policyLoader
	view    string
	options mtctls.Options

	witnesses *witness.Policy // that must have seen the certificate, or nil
}

func (f *trustFlags) addTo(cmd *cobra.Command) {
	f.options.Now = time.Now
	flags := cmd.Flags()
	f.policy = policyFlag(cmd)
	flags.StringSliceVar(&f.options.Sources, "source", nil, "the `URL` of a mirror or operator to ask; may be repeated (default: the operators)")
	flags.StringVar(&f.options.StateFile, "state", "", "keep the newest view in this `file`, and never go back from it")
	flags.StringVar(&f.view, "view", "", "ask no one, and use this `file`: a saved /v1/view, or one that --state wrote")
	cmd.MarkFlagsMutuallyExclusive("view", "source")
	cmd.MarkFlagsMutuallyExclusive("view", "state")
}

// open returns an updater that holds --view or --state.
func (f *trustFlags) open(p *policy.Policy) (*mtctls.Updater, error) {
	u, err := mtctls.NewUpdater(p, f.options)
	if err != nil || f.view == "" {
		return u, err
	}
	data, err := userfile.ReadView(f.view)
	if err != nil {
		return nil, err
	}
	view, err := window.ParseView(p, data)
	if err == nil {
		err = u.Verifier().Update(view)
	}
	if errors.Is(err, window.ErrMissingList) {
		return nil, fmt.Errorf("%s: %w\nA file that --state wrote has them all", f.view, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", f.view, err)
	}
	return u, nil
}

// verify checks a certificate, with no network if offline is set.
func (f *trustFlags) verify(cmd *cobra.Command, der []byte, name string, offline bool) error {
	p, err := f.policy()
	if err != nil {
		return err
	}
	u, err := f.open(p)
	if err != nil {
		return err
	}
	err = u.Verifier().Verify(der, name, f.options.Now())
	if !offline && f.view == "" && (err == nil || verify.NeedsView(err)) {
		err = f.verifyAfresh(cmd, u, der, name)
	}
	if offline && errors.Is(err, verify.ErrWindowTooOld) && !errors.Is(err, verify.ErrNotYetValid) {
		return fmt.Errorf("%w\nThis is the compact form. Check standalone.pem instead, or give --view", err)
	}
	if err != nil {
		return err
	}
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return err
	}
	// A verifier takes a signed batch as proof that its clock is slow. This is no clock.
	if cmd.Flags().Changed("at") && f.options.Now().Before(c.NotBefore) {
		return fmt.Errorf("%w: it is valid from %s", verify.ErrNotYetValid, c.NotBefore.Format(time.RFC3339))
	}
	f.warnIfOverdue(cmd, u.Verifier(), "is not in this view, so the certificate may have been revoked since")
	report := describeValid(u.Verifier(), c)
	if f.witnesses != nil {
		names, err := witnessesOf(cmd.Context(), f.witnesses, u.Verifier(), c)
		if err != nil {
			return err
		}
		report += fmt.Sprintf("Witnessed by %s.\n", strings.Join(names, ", "))
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	return err
}

const witnessesHelp = "demand the cosignatures of the outside witnesses in this policy `file`"

// witnessesOf returns enough witnesses that have cosigned a log with the certificate's entry.
func witnessesOf(ctx context.Context, witnesses *witness.Policy, v *verify.Verifier, c *mtc.Certificate) ([]string, error) {
	head, err := c.Head()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	return witnesses.Check(ctx, window.Origin(v.Policy()), logclient.Operators(v.Policy(), nil).For(v.View()), head)
}

// warnIfOverdue tells of a batch that v's view should have by now. That is no error, since every source lacks it in an outage.
func (f *trustFlags) warnIfOverdue(cmd *cobra.Command, v *verify.Verifier, missing string) {
	if view := v.View(); len(view) > 0 {
		next := view[0].Number + 1
		if late := f.options.Now().Sub(v.Policy().Close(next)); late > api.Deadline {
			cmd.PrintErrf("Warning: batch %d closed %v ago, and %s.\n", next, late.Round(time.Second), missing)
		}
	}
}

// describeValid says who vouches for a certificate that v trusts.
func describeValid(v *verify.Verifier, c *mtc.Certificate) string {
	p, view := v.Policy(), v.View()
	batch, _ := p.BatchOfValidity(c.NotBefore, c.NotAfter)
	signers, signed := view.SignersOf(p, c.Index)&policy.Set(c.Validators), "batch"
	if signers.Len() < p.Quorum { // so its own signatures were checked
		signers |= window.StandaloneSigners(p, c)
	}
	if p.Sliced(c.NotBefore, c.NotAfter) {
		signed = "its entry in batch"
	}
	return fmt.Sprintf("Valid for %s until %s.\nOperators %v validated it and signed %s %d.\n%s\n",
		strings.Join(c.Names, ", "), c.NotAfter.Format(time.RFC3339), signers, signed, batch, knownUntil(p, view))
}

// verifyAfresh asks the sources even about a certificate that verifies, since only
// the newest window shows that it has not been revoked.
func (f *trustFlags) verifyAfresh(cmd *cobra.Command, u *mtctls.Updater, der []byte, name string) error {
	stale := u.Refresh(cmd.Context())
	err := u.Verifier().Verify(der, name, f.options.Now())
	switch {
	case stale == nil:
		return err
	case err != nil || errors.As(stale, new(*verify.ConflictError)):
		return errors.Join(err, stale)
	case u.Verifier().View() == nil && f.options.Now().Before(u.Verifier().Policy().Close(0)): // No window is due.
		return nil
	case u.Verifier().View() == nil:
		return fmt.Errorf("cannot tell whether it is revoked: %w\nWith --offline, all else is checked", stale)
	}
	cmd.PrintErrf("Warning: %v\n", stale)
	return nil
}

// knownUntil says how far a view knows of revocations.
func knownUntil(p *policy.Policy, view window.View) string {
	if len(view) == 0 {
		return "It may have been revoked: only a window can tell."
	}
	return fmt.Sprintf("Not revoked as of batch %d, which closed at %s.", view[0].Number, p.Close(view[0].Number).UTC().Format(time.RFC3339))
}
