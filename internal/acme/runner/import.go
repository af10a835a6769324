package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// importsAtOnce is well under the polls that a machine remembers.
	importsAtOnce = 256
	// importWithin is how long one ending may hold up the rest.
	importWithin = 5 * time.Second
	importPause  = time.Second / 2
)

// importOld submits the endings that earlier releases have left in a store, until the log has settled each, or ctx ends.
func (a *Accounts) importOld(ctx context.Context, store *accountstore.Store) {
	left, err := store.OldEndings()
	for ; err != nil && pace.For(ctx, retryPause); left, err = store.OldEndings() {
	}
	rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] }) // Each door then spends its share on others.
	a.unimported.Store(int64(len(left)))
	hadAny := len(left) > 0
	for len(left) > 0 && ctx.Err() == nil {
		var rest []string
		for some := range slices.Chunk(left, importsAtOnce) {
			if some = a.importSome(ctx, some); len(some) > 0 && pace.For(ctx, importPause) {
				some = a.importSome(ctx, some) // while the machine still has the answers to its polls
			}
			rest = append(rest, some...)
		}
		if left = rest; len(left) > 0 {
			pace.For(ctx, importPause)
		}
	}
	if hadAny {
		for a.Signed(ctx) != nil && pace.For(ctx, importPause) { // No lease covers a slice that is only stored.
		}
		pace.For(ctx, account.LeaseTime) // as before any ending is confirmed
	}
	a.ownImport.Store(ctx.Err() == nil)
	a.poke()
}

// ForCall finds the account of a call's signer. Until the import is done, the log alone cannot say that a key is in use.
func (a *Accounts) ForCall(by func(account.Keys, string) (account.Account, error), thumbprint string) (account.Account, error) {
	at := a.importedAt.Load()
	imported := at != nil && a.IsCurrentFor(*at) // first, so that it covers what is read
	found, err := by(a, thumbprint)
	if err == nil && !imported && !found.Closed {
		err = account.CheckNoOldEnding(a.inForce(), a.poll, found.Thumbprint)
	}
	return found, err
}

// importSome submits what it can for some keys, and returns those that are not done.
func (a *Accounts) importSome(ctx context.Context, ids []string) (left []string) {
	ctx, cancel := context.WithTimeout(ctx, importWithin)
	defer cancel()
	var submitting sync.WaitGroup
	defer submitting.Wait()
	for _, id := range ids {
		submit, done, _ := account.Importable(a, a.inForce(), a.poll, id) // After an error it is tried again.
		if done {
			a.unimported.Add(-1)
		} else {
			left = append(left, id)
		}
		for _, e := range submit {
			submitting.Go(func() { _ = a.End(ctx, e) }) // The next look reads the outcome from the log.
		}
	}
	return left
}

// Importing returns an error until this operator's old endings are in the log. It waits for no lock and no disk.
func (a *Accounts) Importing() error {
	if n := a.unimported.Load(); n > 0 {
		return fmt.Errorf("%d key changes and deactivations of the last release are not in the log yet; their accounts wait, and no operator may be rebuilt until then", n)
	}
	return nil
}

// Vouch is that of slicedriver.Tools.
func (a *Accounts) Vouch(e *ending.Ending) verdict.Fact {
	return verdict.Fact{Known: account.Vouch(a, a.inForce(), a.poll, e)}
}

func (a *Accounts) inForce() *policy.Policy {
	return a.Log.Latest().Newest(a.Policy).At(order.NextBatch(a.Log))
}

func (a *Accounts) poll(thumbprint string) account.Stances {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.poke()
	if a.machine == nil {
		return nil
	}
	a.tick()
	return a.machine.Poll(thumbprint)
}
