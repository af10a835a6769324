package operator

import (
	"context"
	"fmt"

	"github.com/lantern-trust/lantern/internal/log/logclient"
)

// servedBy returns how many windows another operator serves to the public.
func (o *Operator) servedBy(ctx context.Context, number int) (uint64, error) {
	p := o.store.Policy()
	other := p.Operator(number)
	if other == nil {
		return 0, fmt.Errorf("operator %d has left", number)
	}
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	source, err := logclient.New(other.URL, p, hc)
	if err != nil {
		return 0, err
	}
	tip, _, err := source.Tip(ctx, "", 0)
	if err != nil || len(tip.Windows) == 0 {
		return 0, err
	}
	return tip.Windows[0].Number + 1, nil
}
