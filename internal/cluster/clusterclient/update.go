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
	for {
		current, err := wire.UpdateDirectory.Call(ctx, leader, &wire.UpdateDirectoryRequest{})
		switch {
		case err != nil || proto.Size(change) == 0:
			return current, err
		case change.ExpectedVersion != 0 && change.ExpectedVersion != current.Version:
			return nil, link.Errorf(link.CodeAborted, "the directory has version %d; expected %d", current.Version, change.ExpectedVersion)
		}
		request := proto.CloneOf(change)
		request.ExpectedVersion, request.OperationId = current.Version, operationID
		if updated, err := wire.UpdateDirectory.Call(ctx, leader, request); link.GetCode(err) != link.CodeAborted {
			return updated, err
		}
	}
}
