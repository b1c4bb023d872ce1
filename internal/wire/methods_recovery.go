package wire

import "github.com/selwyn-commons/holdfast/internal/link"

// Methods of the operator commands that every coordinator serves. BeginExport needs the group's leader.
var (
	BeginExport          = link.Method[BeginExportRequest, BeginExportResponse]{ID: 120, Name: "BeginExport"}
	ReadExport           = link.Method[ReadExportRequest, StateChunk]{ID: 121, Name: "ReadExport"}
	RenewExport          = link.Method[ReadExportRequest, Empty]{ID: 126, Name: "RenewExport"}
	StageRestore         = link.Method[StageRestoreRequest, Empty]{ID: 122, Name: "StageRestore"}
	FinishRestore        = link.Method[FinishRestoreRequest, Empty]{ID: 123, Name: "FinishRestore"}
	GetCoordinatorStatus = link.Method[Empty, CoordinatorStatus]{ID: 124, Name: "GetCoordinatorStatus"}
	FindPeers            = link.Method[FindPeersRequest, FindPeersResponse]{ID: 125, Name: "FindPeers"}
)

// Methods of the operator commands that a shard's leader serves.
var (
	GetRecoveryState = link.Method[VolumeRequest, RecoveryState]{ID: 130, Name: "GetRecoveryState"}
	RecoverVolume    = link.Method[RecoverVolumeRequest, RecoverVolumeResponse]{ID: 131, Name: "RecoverVolume"}
	CheckShard       = link.Method[CheckShardRequest, CheckShardResponse]{ID: 132, Name: "CheckShard"}
	CheckReferences  = link.Method[CheckReferencesRequest, CheckReferencesResponse]{ID: 133, Name: "CheckReferences"}
)

// ListVolumes is served by a peer.
var ListVolumes = link.Method[Empty, ListVolumesResponse]{ID: 140, Name: "ListVolumes"}

// MinWitnesses is the number of peers that must agree before recovery removes a copy, so that no single peer can.
const MinWitnesses = 2

// The problems that CheckShard reports. A file has at most one of the first three.
const (
	// ProblemLost means that every holder on record has expired.
	ProblemLost = "lost"
	// ProblemUnreachable means that no holder is online, and one has not expired.
	ProblemUnreachable = "unreachable"
	// ProblemBelowFloor means that fewer than floor copies are reachable.
	ProblemBelowFloor = "below_floor"
	// ProblemFewGroups means that the unexpired holders span fewer than AcknowledgementGroups churn groups.
	ProblemFewGroups = "few_groups"
	// ProblemOverLimit means that the counted copies exceed the copy limit.
	ProblemOverLimit = "over_limit"
	// ProblemBadCopy means that a copy on an online peer could not be read back and verified.
	ProblemBadCopy = "bad_copy"
)
