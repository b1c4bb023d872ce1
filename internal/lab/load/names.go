package load

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
)

const bucketPath = "/v1/buckets/load"

// isNamed spreads Options.NameShare evenly over the files' indexes.
func (g *Generator) isNamed(index uint64) bool {
	return math.Floor(float64(index+1)*g.options.NameShare) > math.Floor(float64(index)*g.options.NameShare)
}

// getFilePath returns the path that reads and deletes the file. A key is its content's hash, so that no two runs share one.
func (g *Generator) getFilePath(f file) string {
	switch {
	case f.isArchived && f.isNamed:
		return "/v1/buckets/" + numbered.Bucket + "/objects/" + numbered.FormatKey(uint32(f.index))
	case !f.isArchived && g.isNamed(f.index):
		return bucketPath + "/objects/" + hex.EncodeToString(f.hash[:])
	}
	return "/v1/files/" + hex.EncodeToString(f.hash[:])
}

func (g *Generator) getUploadPath(f file) string {
	if g.isNamed(f.index) {
		return g.getFilePath(f)
	}
	return "/v1/files"
}

func (g *Generator) createBucket(ctx context.Context, retries *retrier) error {
	if g.options.NameShare == 0 {
		return nil
	}
	result := retries.repeatUntilSuccess(ctx, func() (result outcome) {
		deadline := time.Now().Add(uploadTimeout)
		if status, body, err := g.exchange(http.MethodPut, bucketPath, deadline); err != nil || status/100 != 2 {
			result.cause, result.detail = classifyFailure(err, deadline, status, body)
		}
		return result
	})
	if result.cause != "" {
		return fmt.Errorf("PUT %s: %s: %s", bucketPath, result.cause, result.detail)
	}
	return nil
}
