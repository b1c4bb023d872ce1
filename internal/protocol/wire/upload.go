package wire

import (
	"math"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// AnnounceCommits is served by a peer. Those of the first four releases have no pending copies, and answer with link.CodeInvalid.
var AnnounceCommits = link.Method[AnnounceCommitsRequest, Empty]{ID: 441, Name: "AnnounceCommits"}

// MaxBatchItems is the largest number of files in AppendFiles, and of writes in WriteBatch.
const MaxBatchItems = 512

// EncodeStatus converts the error of a batch's item, which may be nil.
func EncodeStatus(err error) *ItemStatus {
	if err == nil {
		return nil
	}
	// A path in the message may have any bytes, but protobuf refuses to encode invalid UTF-8.
	return &ItemStatus{Code: uint32(link.GetCode(err)), Message: strings.ToValidUTF8(err.Error(), "\uFFFD")}
}

// DecodeError reverses EncodeStatus.
func (s *ItemStatus) DecodeError() error {
	if s.GetCode() == uint32(link.CodeOK) {
		return nil
	}
	return &link.Error{Code: link.Code(min(s.Code, math.MaxUint8)), Message: s.Message}
}
