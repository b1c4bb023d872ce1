//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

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
