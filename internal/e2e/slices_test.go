//go:build unix

package e2e

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

func TestReplaySlicesShareExternalServers(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = []localcluster.PeerOptions{} })
	source := trace.Generate(trace.GenerateOptions{PeerCount: 16, Days: 9, Seed: 1})
	options := replay.NewDefaultOptions()
	options.ClusterFile, options.Executable, options.Logger = cluster.Manifest().ClusterFile, clustertest.Executable, slog.New(slog.DiscardHandler)
	options.PeerCount, options.WarmupDays, options.Hours, options.TimeScale = 9, 1.5, 12, 20_000
	options.Directory = t.TempDir()
	if _, err := replay.Start(t.Context(), source, options); err == nil || !strings.Contains(err.Error(), "import-history") {
		t.Fatalf("a slice before the import returned %v; expected a refusal", err)
	}
	expected, err := replay.ImportHistory(t.Context(), source, options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := replay.ImportHistory(t.Context(), source, options); err == nil {
		t.Error("a second import succeeded; expected a refusal")
	}
	var slices []*replay.Replay
	for index := range 2 {
		options.Directory, options.Slice = t.TempDir(), partition.Slice{Index: index, Count: 2}
		slice, err := replay.Start(t.Context(), source, options)
		if err != nil {
			t.Fatal(err)
		}
		defer slice.Stop()
		slices = append(slices, slice)
	}
	var group errgroup.Group
	for _, slice := range slices {
		group.Go(func() error {
			if err := slice.Run(t.Context()); err != nil {
				return err
			}
			return slice.Finish()
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	merged, second := slices[0].BuildReport(), slices[1].BuildReport()
	if err := merged.Merge(&second); err != nil || merged.PeerCount != 9 || merged.OnlineAtStartCount != expected.OnlineAtStartCount || merged.ArrivalCount == 0 {
		t.Fatalf("merged report %+v, error %v; expected the peers of %+v and some arrivals", merged, err, expected)
	}
	// The imported history and the processes must name the same peers.
	for deadline := time.Now().Add(clustertest.WaitTimeout); ; time.Sleep(50 * time.Millisecond) {
		status, err := cluster.API.GetStatus(t.Context())
		if err == nil && status.PeersOnline == int64(9-merged.LeftCount) && status.PeersKnown == 9 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("status %+v, error %v; expected 9 known peers, of which %d left", status, err, merged.LeftCount)
		}
	}
}
