//go:build unix

package e2e

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) {
	clustertest.Main(m,
		TestFilesSurviveRestart, TestConcurrentEqualUploadsEndAsOneFile, TestUploadReplacesPausedHolder,
		TestFlashCrowdReadsCorrectBytes, TestPartitionedCacheSurvivesOwnerAndHonoursDeletes, TestDeleteReachesCachesAndOfflineHolders,
		TestS3MultipartAcrossGateways, TestS3ObjectsAndListings, TestNamesAreLinearizableUnderFaults, TestDirectoryRoundTrip,
		TestRepairStartsOnlyBelowFloorAndStopsAtLimit, TestLeaveDuringUploadsAndCoordinatorRestart,
		TestCoordinatorsChangeUnderLoad, TestCredentialsGatewaysAndRevocations, TestDashboardReportsLoadAndRisk)
}

// testCluster has the methods that only this package's tests need.
type testCluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T, configure func(*localcluster.Options)) *testCluster {
	t.Helper()
	return &testCluster{clustertest.Start(t, configure)}
}
