package logstore

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// The methods of a store. Method IDs 320 to 349 belong to this package.
var (
	FenceMethod        = link.Method[logstorepb.FenceRequest, logstorepb.Result]{ID: 320, Name: "LogFence"}
	AppendMethod       = link.Method[logstorepb.AppendRequest, logstorepb.Result]{ID: 321, Name: "LogAppend"}
	ConfirmMethod      = link.Method[logstorepb.ConfirmBatchRequest, logstorepb.ConfirmBatchResponse]{ID: 322, Name: "LogConfirm"}
	InstallMethod      = link.Method[logstorepb.InstallRequest, logstorepb.Result]{ID: 323, Name: "LogInstall"}
	ReportMethod       = link.Method[logstorepb.ReportRequest, logstorepb.ReportResponse]{ID: 324, Name: "LogReport"}
	ReadEntriesMethod  = link.Method[logstorepb.ReadEntriesRequest, logstorepb.ReadEntriesResponse]{ID: 325, Name: "LogReadEntries"}
	ReadSnapshotMethod = link.Method[logstorepb.ReadSnapshotRequest, logstorepb.ReadSnapshotResponse]{ID: 326, Name: "LogReadSnapshot"}
	DeleteMethod       = link.Method[logstorepb.DeleteRequest, logstorepb.Result]{ID: 327, Name: "LogDelete"}
)

// The methods of a coordinator that concern stores.
var (
	AnnounceMethod    = link.Method[logstorepb.Announcement, logstorepb.AnnouncementResponse]{ID: 330, Name: "LogAnnounce"}
	RetireMethod      = link.Method[logstorepb.RetireRequest, logstorepb.RetireResponse]{ID: 331, Name: "LogRetire"}
	StatusMethod      = link.Method[logstorepb.StatusRequest, logstorepb.StatusResponse]{ID: 332, Name: "LogStatus"}
	RefillMethod      = link.Method[logstorepb.RefillRequest, logstorepb.RefillResponse]{ID: 333, Name: "LogRefill"}
	ReadReplicaMethod = link.Method[logstorepb.ReadReplicaLogRequest, logstorepb.ReadEntriesResponse]{ID: 334, Name: "LogReadReplica"}
)

// AnnouncementInterval is how long a coordinator waits before it answers an announcement.
const AnnouncementInterval = 2 * time.Second
