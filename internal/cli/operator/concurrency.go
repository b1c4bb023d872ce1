package operator

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// scansPerCoordinator leaves most cores of a coordinator to its clients. A scan of one group takes one.
const scansPerCoordinator = 2

// chooseScanConcurrency returns the number of groups to scan at once on a cluster that serves.
func chooseScanConcurrency(directory *wire.Directory) int {
	return scansPerCoordinator * len(directory.CoordinatorAddresses)
}

// visitConcurrently calls visit for each index below count, starting in order, at most limit at a time. The first error ends the other calls.
func visitConcurrently(ctx context.Context, count uint32, limit int, visit func(ctx context.Context, index uint32) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(limit)
	for index := range count {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, index)
		})
	}
	return calls.Wait()
}
