package gateway

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ListCopies returns a file's ID and its copies on record.
func (g *Gateway) ListCopies(ctx context.Context, sha256 [32]byte) (crypt.FileID, []*wire.Copy, error) {
	id, answer, err := g.DescribeFile(ctx, sha256)
	return id, answer.GetCopies(), err
}

// DescribeFile is ListCopies with the leader's whole answer.
func (g *Gateway) DescribeFile(ctx context.Context, sha256 [32]byte) (crypt.FileID, *wire.ListCopiesResponse, error) {
	id := g.key.ComputeFileID(sha256)
	answer, err := g.shards.DescribeFile(ctx, id)
	return id, answer, err
}
