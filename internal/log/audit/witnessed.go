package audit

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// demandWitnesses fails each source that has passed, unless witnesses vouch for the log of its newest window.
// Before the first window, they must vouch for that of its checkpoint.
func demandWitnesses(ctx context.Context, o *Options, known *knowledge, references []*logclient.Client, results []Result) {
	verdicts := map[mtc.Subtree]error{}
	deadline := time.Now().Add(o.Grace)
	for i, r := range results {
		if r.Verdict != OK {
			continue
		}
		log := r.firstBatch
		if at := slices.IndexFunc(known.respondents, func(s *respondent) bool { return s.client.URL() == r.Source && len(s.view) > 0 }); at >= 0 {
			newest := known.respondents[at].view[0]
			log = mtc.Subtree{End: newest.Size, Hash: newest.Root}
		} else if log.End == 0 {
			results[i].Verdict, results[i].Reason = Unwitnessed, "it gave no window and no checkpoint when the audit began"
			continue
		}
		err, asked := verdicts[log]
		for !asked || err != nil && time.Now().Before(deadline) && pace.For(ctx, time.Second) {
			limited, cancel := context.WithTimeout(ctx, o.Timeout)
			_, err = o.Witnesses.Check(limited, window.Origin(o.Policy), references, log)
			cancel()
			verdicts[log], asked = err, true
		}
		if err != nil {
			results[i].Verdict, results[i].Reason = Unwitnessed, strings.ReplaceAll(err.Error(), "\n", "; ")
		}
	}
}
