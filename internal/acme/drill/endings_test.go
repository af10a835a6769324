//go:build drill

package drill

import (
	"crypto"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

// Every door gets another change of one key at once. Then two operators lose their tables, and the quorum comes to need both.
func TestOneOfSevenRivalChangesStands(t *testing.T) {
	for _, instant := range []bool{true, false} {
		t.Run(fmt.Sprint("instant=", instant), func(t *testing.T) {
			t.Parallel()
			lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour) + fmt.Sprint("instant = ", instant)})
			ctx := t.Context()
			first := must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey()))
			at := func(door int, key crypto.Signer) *acmeclient.Account {
				return &acmeclient.Account{Client: must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(door).ACME)), URL: first.URL, Key: key}
			}
			var racing sync.WaitGroup
			keys, errs, began := make([]crypto.Signer, 7), make([]error, 7), time.Now()
			for i := range keys {
				keys[i] = newKey()
				racing.Go(func() { errs[i] = askToChangeKey(t, at(i+1, first.Key), keys[i]) })
			}
			racing.Wait()
			t.Log("all seven were answered in", time.Since(began))
			winner := slices.Index(errs, nil)
			for i, err := range errs {
				if problem, ok := errors.AsType[*acmeclient.Problem](err); winner < 0 || i != winner && (!ok || problem.Kind() != "unauthorized") {
					t.Fatalf("the changes get %v", errs)
				}
			}

			for _, n := range []int{6, 7} {
				operator := lab.Operator(n)
				check(t, errors.Join(operator.Stop(), os.RemoveAll(filepath.Join(operator.Data, "endings")), operator.Start(), operator.AwaitReady(ctx)))
			}
			lab.Operator(1).Kill()
			lab.Operator(2).Kill()
			for door := 3; door <= 7; door++ {
				for i, key := range append(keys, first.Key) {
					if _, err := at(door, key).NewOrder(ctx, "rivals.test"); (err == nil) != (i == winner) {
						t.Errorf("at operator %d, key %d gets %v, and key %d has won", door, i, err, winner)
					}
				}
			}
			present := at(7, keys[winner])
			must(present.Post(ctx, strings.Replace(first.URL, lab.Operator(1).URL, lab.Operator(7).URL, 1), map[string]string{"status": "deactivated"}, nil))
			if _, err := at(6, keys[winner]).NewOrder(ctx, "rivals.test"); err == nil || !strings.Contains(err.Error(), "deactivated") {
				t.Errorf("the deactivated account's order gets %v", err)
			}
		})
	}
}
