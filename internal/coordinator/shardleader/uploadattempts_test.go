package shardleader

import (
	"bytes"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestIntentIsRetryOnlyForItsOwnCredentialAndFile(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		s.uploadFiles(1, smallFileSize)
		for index, intent := range []struct {
			fileByte  byte
			accessKey string
			isRetry   bool
		}{{1, "first", false}, {1, "second", false}, {2, "first", false}, {1, "first", true}} {
			request := &wire.BeginUploadRequest{FileId: bytes.Repeat([]byte{intent.fileByte}, 32), SealedSize: smallFileSize, AccessKey: &intent.accessKey}
			if response, err := s.leader.Load().BeginUpload(s.t.Context(), request); err != nil || response.IsRetry != intent.isRetry {
				s.t.Errorf("intent %d returned %v and error %v; expected is_retry %t", index, response, err, intent.isRetry)
			}
		}
	})
}
