package statuspage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

const (
	// A mirror asks another operator whenever one has failed or been silent for
	// askAgain, and waits askTimeout for them all.
	askAgain   = 250 * time.Millisecond
	askTimeout = 6 * time.Second
)

const needsReceipt = "A request with no receipt may be forgotten. Keep your client running until it has one, or send the request again."

// An account is one operator's word on a request.
type account struct {
	operator int
	status   *api.Status
	err      error
}

func (l *lookUp) request(ctx context.Context, id request.ID) *result {
	a := l.ask(ctx, id)
	var r *result
	switch {
	case errors.Is(a.err, api.ErrUnknown):
		r = failure(http.StatusNotFound, "No such request is known",
			"If it was refused, the reason is in your client's output or log. Fix the cause, and send it again.",
			"Only the operator that it was sent to knows a request that is pending or was rejected, and only until it expires.",
			"A key that is listed as compromised is refused every time: make a new one.", "If it has a receipt, check the ID.")
		if l.Operator != nil {
			r.Elsewhere = l.now.elsewhere(l.query.link())
		}
	case errors.Is(a.err, api.ErrExpired):
		r = failure(http.StatusGone, "That request is too old", "One that was issued is kept for at least 7 days, and any other only until it has expired. Look up its name to find any entry.")
	case a.err != nil:
		r = &result{code: http.StatusServiceUnavailable, State: state{"wait", "No operator can answer just now"}, Elsewhere: l.now.elsewhere(l.query.link())}
		r.Next = []string{"Only operators know requests. This page will ask again.", needsReceipt}
		if l.Operator != nil {
			r.State.Text, r.Next[0] = "This operator cannot answer just now", "Why: "+api.NewProblem(a.err).Detail+". This page will ask again."
		}
	default:
		r = l.outcome(a)
	}
	r.Heading, r.Facts = "Request", append(r.Facts, fact{Label: "Request ID", Value: id.String(), Code: true})
	return r
}

func (l *lookUp) outcome(a account) *result {
	status, r := a.status, &result{code: http.StatusOK}
	switch {
	case len(status.Certificate) > 0:
		r = l.certificate(status.Certificate)
	case status.State == api.Included && len(status.Entries) > 0:
		r = l.entry(status.Entries[len(status.Entries)-1].Index)
		if r.Elsewhere == nil && r.State.Class == "wait" {
			r.Next = append(r.Next[:1], nextForUnusable(status))
		}
	case status.State == api.Revoked:
		r.State, r.Next = state{"good", "The revocation is done"}, []string{status.Detail}
	case status.Barred(l.now.policy.Quorum):
		r.State, r.Next = state{"bad", "Rejected"}, []string{status.Detail}
	case status.State == api.Rejected:
		r.State, r.Next = state{"bad", "Rejected"}, l.nextForRejected(status)
	default:
		r.State, r.Next = state{"wait", "Pending"}, l.nextForPending(status)
		if l.now.stopped() {
			r.Next = append(r.Next, needsReceipt)
		}
	}
	if status.SoFar && r.State.Text == "Rejected" {
		r.State.Text, r.Next = "Rejected so far", append(r.Next, "That is final only once the request has expired. You can send a new one now.")
	}
	if r.Proof == nil {
		r.Facts = []fact{{Label: "Names", Value: strings.Join(status.Names, ", ")}}
		if status.Batch != nil {
			r.Facts = append(r.Facts, fact{Label: "Outcome", Value: string(status.State) + " in batch " + strconv.FormatUint(*status.Batch, 10)})
		}
	}
	r.Facts = append(r.Facts, fact{Label: "Verdicts", Value: "as reported by " + l.now.nameOf(a.operator)})
	l.addVerdicts(r, status)
	return r
}

func (l *lookUp) nextForPending(status *api.Status) []string {
	p := l.now.policy
	var yes, no int
	for _, v := range status.Verdicts {
		if v.Yes {
			yes++
		} else if v.Final {
			no++
		}
	}
	when, batch := "within seconds", p.OpenBatch(l.now.time)
	if l.now.stopped() || l.now.stall > 0 || l.now.issuesNothing() && !status.Revokes {
		when = "once issuance resumes"
	} else if !p.Instant && !status.Revokes {
		when = fmt.Sprintf("when batch %d is published, just after it closes at %s (in %s)", batch, utc(p.Close(batch)), about(p.Close(batch).Sub(l.now.time)))
	}
	due, leave := "certificate", "Leave the challenge responses up until you have it."
	if status.Revokes {
		due, leave = "revocation", "Until then the certificate is valid. Leave any challenge responses up."
	}
	switch {
	case no > p.Faults():
		return append([]string{fmt.Sprintf("%d operators have said no, so it will be rejected.", no)}, fixes(status.Verdicts)...)
	case yes >= p.Quorum:
		return []string{fmt.Sprintf("%d operators have validated it, and it takes %d. The %s is due %s.", yes, p.Quorum, due, when), leave}
	}
	return append([]string{
		fmt.Sprintf("It takes %d operators to validate it, and %d have so far. With enough, the %s is due %s.", p.Quorum, yes, due, when),
		"The operators try again for some minutes, and then it is rejected. Leave the challenge responses up.",
	}, fixes(status.Verdicts)...)
}

func (l *lookUp) nextForRejected(status *api.Status) []string {
	next := fixes(status.Verdicts)
	if len(next) == 0 {
		next = []string{"Too few operators gave a verdict in time. None found a fault with the site."}
	} else if stopped := l.stoppedDuring(l.now, status.ID.Batch()); stopped > 0 && mayBeTakenDown(l.now.policy, status.Verdicts) {
		next = slices.Insert(next, 0, fmt.Sprintf("Issuance was stopped for %s around the time of this request. "+
			"If your client took its challenge responses down meanwhile, that outage is the cause, and the site needs no fix. Otherwise:", about(stopped)))
	}
	if status.Revokes {
		next = append(next, "Nothing was revoked: the certificate is as valid as it was.")
	}
	if !status.SoFar {
		next = append(next, "Then send a new request. This one is not tried again.")
	}
	return append([]string{status.Detail}, next...)
}

func nextForUnusable(status *api.Status) string {
	if status.LastChancePassed {
		return "It will not be entered again. Send a new request, unless one of them is about to return."
	}
	return "Or it is entered again, if another operator validates the site. Keep your client running, and leave the challenge responses up."
}

// ask returns an operator's account. Requests are not in the log, so a mirror asks
// every operator if need be, those that are up first. It takes the first status. Only one
// may have that, so it believes that there is none once all have had their time, and more than may be lying say so.
func (l *lookUp) ask(ctx context.Context, id request.ID) account {
	if l.Operator != nil {
		statuses, errs := l.Operator.Status(ctx, id)
		return account{l.now.own.Operator, statuses[0], errs[0]}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	running := l.now.those(up, impaired)
	first, rest := slices.Collect(running.All()), slices.Collect((l.now.policy.Members() &^ running).All())
	rand.Shuffle(len(first), func(i, j int) { first[i], first[j] = first[j], first[i] })
	ask := func(ctx context.Context, number int) account {
		status, err := client.NewOperator(l.now.policy.Operator(number).URL, l.HTTP).Status(ctx, id, 0)
		return account{number, status, err}
	}
	var denials []account
	for _, a := range pace.Hedge(ctx, append(first, rest...), askAgain, ask) {
		if a.err == nil {
			return a
		} else if errors.Is(a.err, api.ErrUnknown) || errors.Is(a.err, api.ErrExpired) {
			denials = append(denials, a)
		}
	}
	if f := l.now.policy.Faults(); len(denials) > f {
		return denials[f]
	}
	return account{err: &api.RetryError{}}
}
