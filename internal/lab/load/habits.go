package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// habits are how one ACME client paces itself, as read from its source.
type habits struct {
	// oneByOne clients see each name through before they start the next, and
	// believe the answer that starts a challenge.
	oneByOne bool
	// tidy clients take each response down when its name is valid, and the others
	// when all are.
	tidy bool
	// The waits before the first poll of the authorizations, and between later ones.
	firstPoll, poll time.Duration
	deaf            bool // it ignores Retry-After there
	pollsChallenge  bool // and not its authorization
	// backsOff clients take Retry-After only from the answer that starts a challenge.
	// Each wait is half as long again, up to ten times that, and they stop at 100 times.
	backsOff bool
	// The most polls and time that the client gives its challenges; zero is no limit.
	maxPolls int
	maxTime  time.Duration
	// ownPace is the wait between polls of the order, for clients that ignore Retry-After there.
	ownPace time.Duration
	// maxProcessing is how long it polls an order that is processing; zero is no limit.
	maxProcessing time.Duration
	fromFinalize  bool // that time runs from before its finalize

	acmeclient.Manner
	// again has the waits before each new order, after one that failed. With none it exits.
	again []time.Duration
	// patient is the lab's own client, which goes from door to door and heeds Retry-After.
	patient bool
	// obedient is a provider's, which stays at its door and comes back when Retry-After says.
	obedient bool

	// The rest is for owners who have only the consortium's URL.
	byName bool
	reach  reach
	// resident clients are servers, which keep their directory and connections from one order to the next.
	resident bool
	// repeatsPolls clients go on after any error while their order is processing, for as long as they would wait.
	repeatsPolls bool
}

// habitsOf returns a client's defaults. If orders wait for the close, its owner has raised its timeout as docs/owners/acme.md says.
func habitsOf(c scenario.Client, table *scenario.Consortium) habits {
	h := defaultHabits(c)
	if !table.IsInstant() {
		h.maxProcessing = 0
	}
	if !table.IsInstant() && c == scenario.Lego {
		h.ownPace = table.Period.Duration * 140 / 3600
	}
	return h
}

const certbotsRead = 45 * time.Second

func defaultHabits(c scenario.Client) habits {
	switch c {
	case scenario.Certbot:
		return habits{
			firstPoll: time.Second, poll: 3 * time.Second, maxPolls: 30, ownPace: time.Second, maxProcessing: 90 * time.Second, fromFinalize: true,
			Manner: acmeclient.Manner{Agent: "CertbotACMEClient/2.1.0", Timeout: certbotsRead, Redirects: 90 * time.Second},
		}
	case scenario.Lego:
		// It polls an order at a sixtieth of its timeout.
		return habits{
			oneByOne: true, tidy: true, poll: 5 * time.Second, backsOff: true, ownPace: 500 * time.Millisecond, maxProcessing: 30 * time.Second,
			Manner: acmeclient.Manner{Agent: "lego-cli/4.9.1 xenolf-acme/4.9.1", Redirects: 2 * time.Minute},
		}
	case scenario.Dehydrated:
		return habits{
			oneByOne: true, tidy: true, firstPoll: time.Second, poll: time.Second, ownPace: 2 * time.Second,
			deaf: true, pollsChallenge: true,
			Manner: acmeclient.Manner{Agent: "dehydrated/0.7.0", Timeout: certbotsRead, FreshNonces: true}, // It has no limit at all.
		}
	case scenario.Provider:
		return habits{tidy: true, firstPoll: time.Second, poll: time.Second, obedient: true}
	case scenario.Caddy:
		return habits{
			tidy: true, firstPoll: 250 * time.Millisecond, poll: 250 * time.Millisecond, maxTime: 5 * time.Minute, maxProcessing: 5 * time.Minute,
			Manner: acmeclient.Manner{Agent: "Caddy/2.6.2 CertMagic acmez (linux; amd64)", Retries: 2}, again: []time.Duration{time.Minute, 2 * time.Minute, 2 * time.Minute, 5 * time.Minute},
		}
	}
	return habits{tidy: true, poll: 20 * time.Millisecond, patient: true}
}

// A patience is one client's wait for the challenges that it has just started.
type patience struct {
	*habits
	began time.Time
	told  time.Duration // by the answer that started them, or zero
	polls int
}

// next returns the wait before the next poll, given the Retry-After of the last,
// or false if the client gives up.
func (p *patience) next(retryAfter time.Duration) (time.Duration, bool) {
	p.polls++
	wait, limit := cmp.Or(retryAfter, p.poll), p.maxTime
	switch unit := cmp.Or(p.told, p.poll); {
	case p.polls == 1:
		return p.firstPoll, true
	case p.backsOff:
		wait, limit = time.Duration(float64(unit)*min(math.Pow(1.5, float64(p.polls-2)), 10)), 100*unit
	case p.deaf:
		wait = p.poll
	}
	return wait, (p.maxPolls == 0 || p.polls <= p.maxPolls) && (limit == 0 || time.Since(p.began) < limit)
}

// A task is the challenge for one name of an order.
type task struct {
	authorization string // its URL
	position      int
	acmeclient.Challenge
}

// solve puts the order's responses up, has them tried, and takes them down.
func (o *orderer) solve(ctx context.Context) error {
	tasks, err := o.fetchTasks(ctx)
	if err != nil {
		return err
	}
	tokens, positions := make([]string, o.Names), []int{}
	for _, t := range tasks {
		tokens[t.position], positions = t.Token, append(positions, t.position)
	}
	asked := time.Now()
	await(ctx, o.shelf.putUp(tokens))
	o.began = o.began.Add(time.Since(asked))
	defer o.shelf.takeDown(positions...)

	together := max(len(tasks), 1)
	if o.oneByOne {
		together = 1
	}
	for some := range slices.Chunk(tasks, together) {
		if err := o.try(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (o *orderer) fetchTasks(ctx context.Context) (tasks []task, err error) {
	positions := make(map[string]int)
	for position := range o.Names {
		positions[o.Name(position)] = position
	}
	for _, url := range o.placed.order.Authorizations {
		var authz acmeclient.Authorization
		if _, err := o.account.Post(ctx, url, nil, &authz); err != nil {
			return nil, err
		}
		name := authz.Identifier.Value
		if authz.Wildcard {
			name = "*." + name
		}
		position, ours := positions[name]
		i := slices.IndexFunc(authz.Challenges, func(c acmeclient.Challenge) bool { return c.Type == o.Method.String() })
		if !ours || i < 0 {
			return nil, fmt.Errorf("%s is not for a name of the order, or has no %v challenge", url, o.Method)
		}
		tasks = append(tasks, task{url, position, authz.Challenges[i]})
	}
	return tasks, nil
}

// try starts some challenges, and waits until all are valid or one is not.
func (o *orderer) try(ctx context.Context, tasks []task) error {
	p := patience{habits: &o.habits}
	for i := range tasks {
		t := &tasks[i]
		resp, err := o.account.Post(ctx, t.URL, struct{}{}, &t.Challenge)
		if err != nil {
			return err
		}
		p.began, p.told = time.Now(), resp.RetryAfter()
	}
	if o.oneByOne && tasks[0].Status == "valid" {
		o.pass(tasks[0])
		return nil
	}
	for retryAfter := time.Duration(0); len(tasks) > 0; {
		wait, ok := p.next(retryAfter)
		if !ok {
			return errOutOfPatience
		}
		if !pace.For(ctx, wait) {
			return ctx.Err()
		}
		var err error
		if tasks, retryAfter, err = o.pollTasks(ctx, tasks); err != nil {
			return err
		}
	}
	return nil
}

// pass is for a name that the client has seen to be valid.
func (o *orderer) pass(t task) {
	if o.serve(); o.tidy {
		o.shelf.takeDown(t.position)
	}
}

// pollTasks asks once about each, and returns those still pending and the longest Retry-After.
func (o *orderer) pollTasks(ctx context.Context, tasks []task) (pending []task, retryAfter time.Duration, err error) {
	for _, t := range tasks {
		authz, told, err := o.pollTask(ctx, t)
		switch {
		case err != nil:
			return nil, 0, err
		case authz.Status == "pending" || authz.Status == "processing":
			pending, retryAfter = append(pending, t), max(retryAfter, told)
		case authz.Status != "valid":
			return nil, 0, authz.Err()
		default:
			o.pass(t)
		}
	}
	return pending, retryAfter, nil
}

// pollTask asks about the authorization, or about the challenge if the client does that.
func (o *orderer) pollTask(ctx context.Context, t task) (authz acmeclient.Authorization, retryAfter time.Duration, err error) {
	url, answer := t.authorization, any(&authz)
	if o.pollsChallenge {
		url, answer = t.URL, &t.Challenge
	}
	resp, err := o.account.Post(ctx, url, nil, answer)
	if err != nil {
		return authz, 0, err
	}
	if o.pollsChallenge {
		authz = acmeclient.Authorization{Status: t.Status, Challenges: []acmeclient.Challenge{t.Challenge}}
	}
	return authz, resp.RetryAfter(), nil
}

// pollOrder polls a finalized order for as long as it is processing.
func (o *orderer) pollOrder(ctx context.Context, began time.Time) error {
	if o.fromFinalize {
		began = o.finalized
	}
	for order := o.placed.order; order.Status == "processing"; {
		if o.maxProcessing > 0 && time.Since(began) > o.maxProcessing {
			return errOutOfPatience
		}
		if !pace.For(ctx, cmp.Or(o.ownPace, order.RetryAfter, o.poll)) {
			return ctx.Err()
		}
		if err := o.account.Poll(ctx, order); err != nil {
			return err
		}
	}
	return nil
}
