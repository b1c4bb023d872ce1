package catalog

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Proposer replicates a command and returns what Apply returned for it. *consensus.Group implements it.
type Proposer interface {
	Propose(ctx context.Context, command []byte) (any, error)
}

// Propose commits a command to the root group or a shard. The error is the group's, or the command's rejection.
func Propose(ctx context.Context, group Proposer, command proto.Message) (Result, error) {
	data, err := proto.Marshal(command)
	if err != nil {
		return Result{}, fmt.Errorf("encode command: %w", err)
	}
	outcome, err := group.Propose(ctx, data)
	if err != nil {
		return Result{}, err
	}
	result, _ := outcome.(Result)
	return result, result.Err
}
