package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods that a shard's leader serves to holdfast recover.
var (
	ListRecoveredFiles = link.Method[ListRecoveredFilesRequest, ListRecoveredFilesResponse]{ID: 173, Name: "ListRecoveredFiles"}
	ClassifyCopies     = link.Method[ClassifyCopiesRequest, ClassifyCopiesResponse]{ID: 360, Name: "ClassifyCopies"}
	AdoptFiles         = link.Method[AdoptFilesRequest, ChangedGenerations]{ID: 361, Name: "AdoptFiles"}
	ForgetFiles        = link.Method[ForgetFilesRequest, ChangedGenerations]{ID: 362, Name: "ForgetFiles"}
)

// UploadFoundFile is served by gateways.
var UploadFoundFile = link.Method[UploadFoundFileRequest, UploadFoundFileResponse]{ID: 363, Name: "UploadFoundFile"}
