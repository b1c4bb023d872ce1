package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ReleaseExport ends the withholding that a BeginExportRequest asked for. It fails with CodeAborted if the shard may have
// answered since then, after a timeout or through another leader.
var ReleaseExport = link.Method[ReadExportRequest, Empty]{ID: 172, Name: "ReleaseExport"}

// CloseExport ends an export before its last chunk. It does nothing to one that has ended.
var CloseExport = link.Method[ReadExportRequest, Empty]{ID: 174, Name: "CloseExport"}
