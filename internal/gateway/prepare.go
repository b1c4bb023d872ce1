package gateway

import (
	"context"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
)

// PrepareDownload verifies a large file of size bytes onto the disk, so that a read which follows at once asks no holder.
// It is no read of a client, and does nothing for a file whose response would stay in memory.
func (g *Gateway) PrepareDownload(ctx context.Context, sha256 [32]byte, size int64) error {
	if size <= read.MaxBufferedBytes {
		return nil
	}
	content, err := g.readContent(ctx, sha256, &read.Request{Length: -1})
	if err == nil {
		content.CloseForRetry()
	}
	return err
}

// GetID returns the ID by which a prepared download returns to this gateway.
func (g *Gateway) GetID() owner.GatewayID { return owner.ComputeGatewayID(g.address) }

// CountPreparedBytes returns the progress of PrepareDownload.
func (g *Gateway) CountPreparedBytes(sha256 [32]byte, size int64) int64 {
	return g.reader.CountBytesOnDisk(g.key.ComputeFileID(sha256), size)
}
