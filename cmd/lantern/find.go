package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/decision"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
)

func newFindCommand() *cobra.Command {
	var search decision.Search
	cmd := &cobra.Command{
		Use:   "find --policy FILE --data DIR [CONDITION]...",
		Short: "List the live entries that meet a condition, for lantern revoke draft",
		Long: `List the indexes of the live entries that meet all the conditions, in the form that
"lantern revoke draft --index-file" takes. A flag may be repeated, and any of its
values will then do. It reads an operator's data directory, which may be in use.

Only an operator's own observations say which challenge an ACME order used. If it
lacks those, or an entry's request, it prints the rest, says so, and exits with 1.`,
		Example: `  lantern find --policy policy.toml --data /var/lib/lantern --method tls-alpn-01 --from 2027-03-01T10:00:00Z > affected.txt
  lantern find --policy policy.toml --data /var/lib/lantern --domain example.com --long
  lantern find --policy policy.toml --data /var/lib/lantern --key-type rsa --validator 3 --contacts`,
		Args: cobra.NoArgs,
	}
	flags, times := cmd.Flags(), []string{time.RFC3339, time.DateOnly}
	flags.StringVar(&search.Data, "data", "", "an operator's data `directory`")
	flags.StringArrayVar(&search.Accounts, "account", nil, "an `account`'s URL or ID, or a file with its key; its earlier and later keys count too")
	flags.StringArrayVar(&search.Domains, "domain", nil, "a `domain`, with its subdomains and any wildcard that covers it; '*.DOMAIN' is all below DOMAIN")
	flags.StringArrayVar(&search.Methods, "method", nil, fmt.Sprintf("the `challenge` for any of the names: %s", strings.Join(decision.Methods(), ", ")))
	flags.StringArrayVar(&search.KeyTypes, "key-type", nil, fmt.Sprintf("the `type` of the certified key: %s", strings.Join(rules.KeyTypes(), ", ")))
	flags.IntSliceVar(&search.Validators, "validator", nil, "the `number` of an operator that passed it")
	flags.IntSliceVar(&search.Doors, "door", nil, "the `number` of the operator that it was ordered at")
	flags.TimeVar(&search.From, "from", time.Time{}, times, "issued at this `time` or later, such as 2027-03-01T10:00:00Z")
	flags.TimeVar(&search.To, "to", time.Time{}, times, "issued before this `time`")
	flags.BoolVar(&search.Long, "long", false, "describe each entry, in a comment")
	flags.BoolVar(&search.Contacts, "contacts", false, "list the accounts instead: each one's ID, number of entries and contacts, between tabs")
	cmd.MarkFlagsMutuallyExclusive("long", "contacts")
	require(cmd, "data")
	runWith(cmd, policyFlag(cmd), func(p *policy.Policy, _ []string) error {
		const width = 40
		progress := newProgress(cmd)
		search.Out, search.Notes, search.Progress = cmd.OutOrStdout(), cmd.ErrOrStderr(), func(done, all uint64) {
			progress("[%-*s] %d of %d entries", width, strings.Repeat("#", int(width*done/all)), done, all)
		}
		return search.Run(cmd.Context(), p)
	})
	refuseEmpty(cmd)
	return cmd
}
