package logsearch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

// Entry returns the certificate of the entry at an index, if that verifies now. The log has only a
// hash of its key, so it asks the sources until an operator among them has it.
func (l *Log) Entry(ctx context.Context, index uint64) ([]byte, error) {
	_, _ = l.Latest(ctx) // for revocations. There is no window until the first close.
	var refusals []string
	for _, s := range l.ordered() {
		der, err := certificateAt(ctx, s, index)
		if err == nil {
			err = l.heads.Verify(ctx, der, "")
		}
		switch {
		case err == nil:
			return der, nil
		case errors.Is(err, verify.ErrRevoked):
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		refusals = append(refusals, err.Error())
	}
	slices.Sort(refusals)
	return nil, fmt.Errorf("no source has a certificate for entry %d; only operators have any, and only for live entries: %s",
		index, strings.Join(slices.Compact(refusals), "; "))
}

// certificateAt returns what an operator says is an entry's certificate.
func certificateAt(ctx context.Context, operator *logclient.Client, index uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, hintTimeout)
	defer cancel()
	var origin api.Origin
	var status api.Status
	if err := operator.JSON(ctx, fmt.Sprintf("%s/%d", api.PathOrigins, index), api.MaxBodySize, &origin); err != nil {
		return nil, err
	}
	if err := operator.JSON(ctx, api.PathRequests+"/"+origin.Request.String(), api.MaxBodySize, &status); err != nil {
		return nil, err
	}
	switch c, err := mtc.ParseCertificate(status.Certificate); {
	case err != nil:
		return nil, fmt.Errorf("its request is %.40q, and has no certificate", status.State)
	case c.Index != index:
		return nil, fmt.Errorf("its request's certificate is that of entry %d: give that number instead", c.Index)
	}
	return status.Certificate, nil
}
