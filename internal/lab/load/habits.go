package load

import (
	"cmp"
	"context"
	"fmt"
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
	// ownPace is the wait between polls of the order, for clients that ignore Retry-After there.
	ownPace time.Duration
	deaf    bool // it ignores Retry-After for authorizations too
}

func habitsOf(c scenario.Client, period time.Duration) habits {
	switch c {
	case scenario.Certbot:
		return habits{firstPoll: time.Second, poll: 3 * time.Second, ownPace: time.Second}
	case scenario.Lego:
		// A sixtieth of the timeout that docs/acme.md gives for a period of an hour.
		return habits{oneByOne: true, tidy: true, poll: 5 * time.Second, ownPace: period * 140 / 3600}
	case scenario.Dehydrated:
		return habits{oneByOne: true, tidy: true, firstPoll: time.Second, poll: time.Second, ownPace: 2 * time.Second, deaf: true}
	case scenario.Caddy:
		return habits{tidy: true, firstPoll: 250 * time.Millisecond, poll: 250 * time.Millisecond}
	}
	return habits{tidy: true, poll: 20 * time.Millisecond}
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
	for i := range tasks {
		t := &tasks[i]
		if _, err := o.account.Post(ctx, t.URL, struct{}{}, &t.Challenge); err != nil {
			return err
		}
	}
	if o.oneByOne && tasks[0].Status == "valid" {
		o.shelf.takeDown(tasks[0].position)
		return nil
	}
	for wait := o.firstPoll; len(tasks) > 0; {
		if !pace.For(ctx, wait) {
			return ctx.Err()
		}
		var err error
		if tasks, wait, err = o.pollTasks(ctx, tasks); err != nil {
			return err
		}
	}
	return nil
}

// pollTasks asks once about each, and returns those still pending and the next wait.
func (o *orderer) pollTasks(ctx context.Context, tasks []task) (pending []task, wait time.Duration, err error) {
	for _, t := range tasks {
		var authz acmeclient.Authorization
		resp, err := o.account.Post(ctx, t.authorization, nil, &authz)
		if err != nil {
			return nil, 0, err
		}
		if authz.Status == "pending" {
			pending, wait = append(pending, t), max(wait, resp.RetryAfter())
		} else if authz.Status != "valid" {
			return nil, 0, authz.Err()
		} else if o.tidy {
			o.shelf.takeDown(t.position)
		}
	}
	if o.deaf {
		wait = 0
	}
	return pending, cmp.Or(wait, o.poll), nil
}

// awaitOrder polls a finalized order until it is processing no more. A door may
// hold each poll, so only so many are made at once.
func (o *orderer) awaitOrder(ctx context.Context) error {
	order, slots := o.placed.order, o.polling[o.door]
	for order.Status == "processing" {
		if !pace.For(ctx, cmp.Or(o.ownPace, order.RetryAfter, o.poll)) {
			return ctx.Err()
		}
		slots <- struct{}{}
		err := o.account.Poll(ctx, order)
		<-slots
		if err != nil {
			return err
		}
	}
	return nil
}
