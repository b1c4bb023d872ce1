package wire

import (
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Methods that a shard's leader serves to holdfast recover.
var (
	ListRecoveredFiles = link.Method[ListRecoveredFilesRequest, ListRecoveredFilesResponse]{ID: 173, Name: "ListRecoveredFiles"}
	ClassifyCopies     = link.Method[ClassifyCopiesRequest, ClassifyCopiesResponse]{ID: 360, Name: "ClassifyCopies"}
	AdoptFiles         = link.Method[AdoptFilesRequest, ChangedGenerations]{ID: 361, Name: "AdoptFiles"}
	ForgetFiles        = link.Method[ForgetFilesRequest, ChangedGenerations]{ID: 362, Name: "ForgetFiles"}
	BeginReplacement   = link.Method[BeginReplacementRequest, Empty]{ID: 760, Name: "BeginReplacement"}
)

// UploadFoundFile is served by gateways.
var UploadFoundFile = link.Method[UploadFoundFileRequest, UploadFoundFileResponse]{ID: 363, Name: "UploadFoundFile"}

// Methods that a coordinator serves to holdfast restore.
var (
	RestoreGroup = link.Method[RestoreGroupRequest, Empty]{ID: 364, Name: "RestoreGroup"}
	// GetConfirmedStatus is GetCoordinatorStatus, but a replica is a leader only if its quorums confirm that now.
	GetConfirmedStatus = link.Method[Empty, CoordinatorStatus]{ID: 366, Name: "GetConfirmedStatus"}
	// HaltGroups halts every group of which the coordinator has a replica.
	HaltGroups     = link.Method[Empty, Empty]{ID: 365, Name: "HaltGroups"}
	PrepareRestore = link.Method[PrepareRestoreRequest, Empty]{ID: 368, Name: "PrepareRestore"}
	CommitRestore  = link.Method[CommitRestoreRequest, Empty]{ID: 369, Name: "CommitRestore"}
)

// ReplaceCoordinators assigns the groups to addresses, and forgets every other coordinator.
func (d *Directory) ReplaceCoordinators(addresses []string, replicaCount uint32) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(addresses)))
	if len(distinct) != len(addresses) {
		return fmt.Errorf("coordinator addresses %v contain a duplicate", addresses)
	}
	if replicaCount == d.Settings.ReplicaCount && len(addresses) == len(d.CoordinatorAddresses) && slices.Equal(distinct, slices.Sorted(slices.Values(d.ListCoordinators()))) {
		return nil
	}
	d.CoordinatorAddresses, d.Groups, d.Settings.ReplicaCount = addresses, nil, replicaCount
	if err := d.Settings.Validate(); err != nil {
		return err
	}
	return d.AssignGroups()
}

// BeginEpoch makes the directory that of an accepted loss, which may include revocations and the restarts of gateways.
func (d *Directory) BeginEpoch(epoch uint32, timeMs int64) {
	d.Epoch, d.EpochTimeMs = epoch, max(timeMs, d.EpochTimeMs+1)
	d.SuspendCredentials()
	d.RestoreSource = nil
	// Each gateway registers again. The resources stay, so that a process which another one has replaced is still awaited.
	for address, incarnation := range d.GatewayIncarnations {
		if incarnation.Id, incarnation.IsStopped = 0, false; incarnation.Resources == nil && len(incarnation.Replaced) == 0 {
			delete(d.GatewayIncarnations, address)
		}
	}
}

// SuspendCredentials makes every credential invalid until it is resumed.
func (d *Directory) SuspendCredentials() {
	d.SuspendedCredentials, d.Credentials = append(d.SuspendedCredentials, d.Credentials...), nil
}
