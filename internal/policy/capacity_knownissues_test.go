package policy

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// Each file needs two of the four small peers for its three computers, so at most twice a small peer's space fits.
func TestCapacityCountsDrivesOfOneComputerOnce(t *testing.T) {
	const smallBytes, driveBytes = 20 * gigabyte, 500 * gigabyte
	population := newPopulationWithSpace(repeatSpace(4, smallBytes/gigabyte)...)
	for range 7 {
		population.SetSpace(addOnlinePeer(population, PeerSpec{ComputerID: 1}), 0, driveBytes)
	}
	population.UpdateCapacity()
	var symptom error
	switch limitBytes := population.GetCapacity().LimitBytes; {
	case limitBytes == computeUploadSpace(driveBytes):
		symptom = fmt.Errorf("LimitBytes is %d, the upload space of one drive; expected at most %d", limitBytes, 2*smallBytes)
	case limitBytes < computeUploadSpace(smallBytes) || limitBytes > 2*smallBytes:
		t.Fatalf("LimitBytes is %d; expected %d to %d", limitBytes, computeUploadSpace(smallBytes), 2*smallBytes)
	}
	testutil.ExpectFailure(t, "the capacity counts the drives of one computer as separate peers", symptom)
}

func TestThreeFalseSpaceReportsDoNotLiftCapacity(t *testing.T) {
	const reportedGigabytes = 1e6
	honestBytes := newPopulationWithSpace(repeatSpace(1000, 100)...).GetCapacity().LimitBytes
	population := newPopulationWithSpace(append(repeatSpace(3, reportedGigabytes), repeatSpace(1000, 100)...)...)
	var symptom error
	switch limitBytes := population.GetCapacity().LimitBytes; {
	case limitBytes == computeUploadSpace(reportedGigabytes*gigabyte):
		symptom = fmt.Errorf("LimitBytes is %d with the three reports, and %d without", limitBytes, honestBytes)
	case limitBytes < honestBytes || limitBytes > 2*honestBytes:
		t.Fatalf("LimitBytes is %d; expected %d to %d", limitBytes, honestBytes, 2*honestBytes)
	}
	testutil.ExpectFailure(t, "three false reports of space lift the capacity", symptom)
}
