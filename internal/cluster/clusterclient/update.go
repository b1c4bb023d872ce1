package clusterclient

import (
	"context"
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// UpdateDirectory commits a change, which may be empty, through the root group's leader, and returns the current
// directory. The change takes effect at most once, so no repetition of it undoes a later change. A change that has an
// ExpectedVersion fails with CodeAborted if the directory has another and the change has not taken effect.
func UpdateDirectory(ctx context.Context, leader link.Caller, change *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
	operationID := 1 + rand.Uint64N(math.MaxUint64)
	// maxVersion is the last version at which another attempt cannot repeat an earlier one's effect.
	maxVersion := uint64(math.MaxUint64)
	for {
		current, err := wire.UpdateDirectory.Call(ctx, leader, &wire.UpdateDirectoryRequest{})
		switch {
		case err != nil || proto.Size(change) == 0:
			return current, err
		case current.Version > maxVersion:
			return nil, link.Errorf(link.CodeUnavailable, "the directory changed concurrently, and catalog version %d does not record whether "+
				"this change took effect; check that before you repeat it", wire.CatalogVersion2)
		case change.ExpectedVersion != 0 && change.ExpectedVersion != current.Version:
			return nil, link.Errorf(link.CodeAborted, "the directory has version %d; expected %d", current.Version, change.ExpectedVersion)
		}
		request := proto.CloneOf(change)
		request.ExpectedVersion, request.OperationId = current.Version, operationID
		if updated, err := wire.UpdateDirectory.Call(ctx, leader, request); link.GetCode(err) != link.CodeAborted {
			return updated, err
		}
		// Without a record of operationID, the next version may be this change's own, and any later one may have undone it.
		switch {
		case current.HasCatalogVersion(wire.CatalogVersion3):
		case change.ExpectedVersion != 0:
			maxVersion = current.Version
		default:
			maxVersion = min(maxVersion, current.Version+1)
		}
	}
}
