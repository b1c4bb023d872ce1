package read

import (
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// CountBytesOnDisk returns how much of a file this gateway's disk has, in its cache or for responses.
func (r *Reader) CountBytesOnDisk(id crypt.FileID, size int64) (byteCount int64) {
	for segment := range crypt.CoverBytes(0, size).SplitAt(cache.SegmentChunks) {
		if r.Disk.Contains(cache.GetKey(id, segment)) {
			byteCount += segment.GetPlainLength(size)
		}
	}
	return byteCount
}

// CloseForRetry is Close, except that the segments stay on the disk for as long as those of an interrupted response.
func (c *Content) CloseForRetry() {
	c.releasePieces(true)
	c.Close()
}
