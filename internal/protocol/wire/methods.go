// Package wire defines the calls between Holdfast's processes: their messages, method IDs and shared constants.
//
// Method IDs and field numbers are never reused. A caller may retry any method. A duplicate can arrive after later
// calls were answered, so each method that changes state is fenced; internal/gateway/README.md lists how.
package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods that a gateway serves to peers.
var (
	Enroll = link.Method[EnrollRequest, EnrollResponse]{ID: 1, Name: "Enroll"}
	Hello  = link.Method[HelloRequest, HelloResponse]{ID: 2, Name: "Hello"}
)

// Methods that a peer serves.
var (
	Ping          = link.Method[PingRequest, PeerHealth]{ID: 20, Name: "Ping"}
	Read          = link.Method[ReadRequest, ReadResponse]{ID: 21, Name: "Read"}
	Append        = link.Method[AppendRequest, AppendResponse]{ID: 22, Name: "Append"}
	Remove        = link.Method[RemoveRequest, Empty]{ID: 23, Name: "Remove"}
	Activate      = link.Method[PlacementRequest, VolumeInventory]{ID: 24, Name: "Activate"}
	DiscardStaged = link.Method[PlacementRequest, Empty]{ID: 25, Name: "DiscardStaged"}
	DropVolume    = link.Method[DropVolumeRequest, Empty]{ID: 26, Name: "DropVolume"}
	Inventory     = link.Method[InventoryRequest, InventoryResponse]{ID: 27, Name: "Inventory"}
	ListFiles     = link.Method[ListFilesRequest, ListFilesResponse]{ID: 28, Name: "ListFiles"}
	Locate        = link.Method[LocateRequest, LocateResponse]{ID: 29, Name: "Locate"}
	PollReleases  = link.Method[PollReleasesRequest, PollReleasesResponse]{ID: 30, Name: "PollReleases"}
	AppendFiles   = link.Method[AppendFilesRequest, AppendFilesResponse]{ID: 39, Name: "AppendFiles"}
	ListVolumes   = link.Method[Empty, ListVolumesResponse]{ID: 140, Name: "ListVolumes"}
)

// Methods that a gateway serves to other servers.
var (
	WatchPresence = link.Method[WatchPresenceRequest, WatchPresenceResponse]{ID: 50, Name: "WatchPresence"}
	CopyFiles     = link.Method[CopyFilesRequest, CopyFilesResponse]{ID: 51, Name: "CopyFiles"}
	GetLastSeen   = link.Method[LastSeenRequest, LastSeenResponse]{ID: 52, Name: "GetLastSeen"}
	ReadSegment   = link.Method[ReadSegmentRequest, ReadSegmentResponse]{ID: 55, Name: "ReadSegment"}
	// GetCopyCapacity is unknown to the first five releases.
	GetCopyCapacity = link.Method[Empty, CopyCapacity]{ID: 847, Name: "GetCopyCapacity"}
)

// Probe checks that a server is running. Any response counts, so a server needs no handler for it.
var Probe = link.Method[Empty, Empty]{ID: 60, Name: "Probe"}

// ConfirmSilence succeeds if link.ConfirmSilence does for the session of the target peer. That peer's gateway answers it.
var ConfirmSilence = link.Method[Empty, Empty]{ID: 63, Name: "ConfirmSilence"}

// Methods that every coordinator serves.
var (
	Bootstrap      = link.Method[BootstrapRequest, Empty]{ID: 70, Name: "Bootstrap"}
	WatchDirectory = link.Method[WatchDirectoryRequest, Directory]{ID: 71, Name: "WatchDirectory"}
)

// Methods that the root group's leader serves.
var (
	UpdateDirectory = link.Method[UpdateDirectoryRequest, Directory]{ID: 80, Name: "UpdateDirectory"}
	ImportHistory   = link.Method[ImportHistoryRequest, Empty]{ID: 81, Name: "ImportHistory"}
	// ReadDirectory is linearizable, and appends nothing to the log.
	ReadDirectory = link.Method[Empty, Directory]{ID: 88, Name: "ReadDirectory"}
)

// Methods that a shard's leader serves. Any replica serves Lookup and LookupBatch. An upload is committed only by WriteBatch.
var (
	Lookup         = link.Method[LookupRequest, LookupResponse]{ID: 100, Name: "Lookup"}
	BeginUpload    = link.Method[BeginUploadRequest, BeginUploadResponse]{ID: 101, Name: "BeginUpload"}
	RenewUpload    = link.Method[GenerationRequest, Empty]{ID: 103, Name: "RenewUpload"}
	ReportCopies   = link.Method[ReportCopiesRequest, Empty]{ID: 104, Name: "ReportCopies"}
	DeleteFile     = link.Method[DeleteFileRequest, DeleteFileResponse]{ID: 105, Name: "DeleteFile"}
	ListCopies     = link.Method[LookupRequest, ListCopiesResponse]{ID: 107, Name: "ListCopies"}
	GetShardStatus = link.Method[ShardRequest, ShardStatus]{ID: 108, Name: "GetShardStatus"}
	LookupBatch    = link.Method[LookupBatchRequest, LookupBatchResponse]{ID: 115, Name: "LookupBatch"}
	WriteBatch     = link.Method[WriteBatchRequest, WriteBatchResponse]{ID: 119, Name: "WriteBatch"}
)

// Methods of the operator commands that every coordinator serves. BeginExport needs the group's leader.
var (
	BeginExport          = link.Method[BeginExportRequest, BeginExportResponse]{ID: 120, Name: "BeginExport"}
	ReadExport           = link.Method[ReadExportRequest, StateChunk]{ID: 121, Name: "ReadExport"}
	RenewExport          = link.Method[ReadExportRequest, Empty]{ID: 126, Name: "RenewExport"}
	StageRestore         = link.Method[StageRestoreRequest, Empty]{ID: 122, Name: "StageRestore"}
	GetCoordinatorStatus = link.Method[Empty, CoordinatorStatus]{ID: 124, Name: "GetCoordinatorStatus"}
	FindPeers            = link.Method[FindPeersRequest, FindPeersResponse]{ID: 125, Name: "FindPeers"}
)

// Methods of the operator commands that a shard's leader serves.
var (
	CheckShard      = link.Method[CheckShardRequest, CheckShardResponse]{ID: 132, Name: "CheckShard"}
	CheckReferences = link.Method[CheckReferencesRequest, CheckReferencesResponse]{ID: 133, Name: "CheckReferences"}

	GetRecoveryStatus = link.Method[ShardRequest, RecoveryStatus]{ID: 134, Name: "GetRecoveryStatus"}
	FinishRecovery    = link.Method[RecoveryProgress, RecoveryStatus]{ID: 135, Name: "FinishRecovery"}
	PinFiles          = link.Method[PinFilesRequest, Empty]{ID: 136, Name: "PinFiles"}
)

// Methods that a shard's leader serves for names.
var (
	ApplyName = link.Method[ApplyNameRequest, NameResult]{ID: 150, Name: "ApplyName"}
	GetNames  = link.Method[GetNamesRequest, GetNamesResponse]{ID: 151, Name: "GetNames"}
	ScanNames = link.Method[ScanNamesRequest, ScanNamesResponse]{ID: 152, Name: "ScanNames"}
)

// Methods for monitoring. Any coordinator serves the pages, a gateway GetPeerReads and GetGatewayStatus, and a shard's leader the rest.
// ID 192 was a GetShardUsage with each peer's totals, whose callers would take their absence for zeros.
var (
	ReadPeerTablePage = link.Method[PeerTablePageRequest, PeerTablePage]{ID: 190, Name: "ReadPeerTablePage"}
	ReadHistoryPage   = link.Method[HistoryPageRequest, HistoryPage]{ID: 191, Name: "ReadHistoryPage"}
	GetShardUsage     = link.Method[ShardUsageRequest, ShardUsage]{ID: 820, Name: "GetShardUsage"}
	GetPeerUsage      = link.Method[PeerUsageRequest, PeerUsage]{ID: 821, Name: "GetPeerUsage"}
	GetPeerReads      = link.Method[Empty, PeerReads]{ID: 193, Name: "GetPeerReads"}
	GetGatewayStatus  = link.Method[Empty, GatewayStatus]{ID: 194, Name: "GetGatewayStatus"}
	FindNames         = link.Method[FindNamesRequest, FindNamesResponse]{ID: 195, Name: "FindNames"}
	CheckFiles        = link.Method[CheckFilesRequest, CheckFilesResponse]{ID: 196, Name: "CheckFiles"}
)
