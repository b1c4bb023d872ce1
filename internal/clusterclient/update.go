package clusterclient

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// UpdateDirectory commits a change, which may be empty, through the root group's leader, and returns the current
// directory. The change names the version that it applies to, so a delayed duplicate cannot undo a later change. A
// change that has an ExpectedVersion fails with CodeAborted if the directory has another.
func UpdateDirectory(ctx context.Context, leader link.Caller, change *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
	if change.GetExpectedVersion() != 0 {
		return wire.UpdateDirectory.Call(ctx, leader, change)
	}
	for {
		current, err := wire.UpdateDirectory.Call(ctx, leader, &wire.UpdateDirectoryRequest{})
		if err != nil || proto.Size(change) == 0 {
			return current, err
		}
		request := proto.CloneOf(change)
		request.ExpectedVersion = current.Version
		if updated, err := wire.UpdateDirectory.Call(ctx, leader, request); link.GetCode(err) != link.CodeAborted {
			return updated, err
		}
	}
}
