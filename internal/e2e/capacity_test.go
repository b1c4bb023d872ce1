//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// One file is most of the capacity, so a shard that judged by its own files would refuse too early or too late.
func TestCapacityCountsFilesOfAllShards(t *testing.T) {
	const quotaBytes = 10_000_000
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.ShardCount = localcluster.GeneratePeers(8), 8
		options.Settings.Target, options.Settings.Floor = 3, 3
		for _, peer := range options.Peers {
			peer.Spec.QuotaBytes = quotaBytes
		}
	})
	cluster.WaitUntil(func() error {
		const expected = 8 * quotaBytes * 0.7 * 0.925 / 3
		if capacity := cluster.GetStatus().Capacity; capacity == nil || float64(capacity.LimitBytes) < 0.99*expected || float64(capacity.LimitBytes) > expected+1 {
			return fmt.Errorf("the capacity is %+v; expected a limit of %.0f bytes", capacity, expected)
		}
		return nil
	})
	for _, size := range []int{7e6, 2e6, 2e6, 2e6, 2e6, 2e6} {
		cluster.UploadOnce(clustertest.MakeContent(size))
	}
	_, err := cluster.API.PutBytes(t.Context(), clustertest.MakeContent(1e6))
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "needed to keep the stored files safe") {
		t.Errorf("the upload returned %v; expected a refusal that names the stored files", err)
	}
	if status := cluster.GetStatus(); status.AcceptingUploads || !status.Capacity.IsFull || status.Capacity.RoomBytes > 300_000 {
		t.Errorf("accepting_uploads is %t, with capacity %+v; expected a full cluster", status.AcceptingUploads, status.Capacity)
	}
}

func TestCompletionIsNotRefusedForBytesOfItsOwnParts(t *testing.T) {
	// The capacity is 16 * 24 MB * 0.7 * 0.925 / 8, or 31.1 MB. In every placement, three peers keep space for the object.
	c := startS3Cluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Floor = localcluster.GeneratePeers(16), 8, 6
		for _, peer := range options.Peers {
			peer.Spec.QuotaBytes = 24_000_000
		}
	})
	c.WaitUntil(func() error {
		if capacity := c.GetStatus().Capacity; capacity == nil || capacity.LimitBytes < 31e6 {
			return fmt.Errorf("the capacity is %+v; expected a limit of 31.1 MB", capacity)
		}
		return nil
	})
	for range 7 {
		c.UploadOnce(clustertest.MakeContent(3e6))
	}
	part := clustertest.MakeContent(5 << 20)
	completeUpload := func(parts ...[]byte) error {
		input := c.uploadParts("video", parts...)
		_, err := c.clients[0].CompleteMultipartUpload(t.Context(), input, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		return err
	}
	// Equal parts are one file, so this object needs 10 MB more than they hold.
	if err := completeUpload(part, part, part); err == nil || !strings.Contains(err.Error(), "needed to keep the stored files safe") {
		t.Errorf("the completion of equal parts returned %v; expected a refusal that names the stored files", err)
	}
	if err := completeUpload(part, clustertest.MakeContent(1e5)); err != nil {
		t.Errorf("the completion of 5.3 MB beside files of 21 MB returned %v; expected success", err)
	}
}
