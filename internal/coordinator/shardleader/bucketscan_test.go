package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestScanOfBucketsIsEmptyOnlyWhileNoneHasChanged(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		request := &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS), Limit: 10}
		for version := range uint64(3) {
			_, err := s.leader.Load().ApplyName(s.t.Context(), &wire.ApplyNameRequest{Command: &wire.NameCommand{Command: &wire.NameCommand_SetBucket{
				SetBucket: &wire.SetBucket{Bucket: testBucket, Record: &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1 + version}},
			}}})
			s.require(err)
			for _, expectedCount := range []int{1, 0} {
				page, err := s.leader.Load().ScanNames(s.t.Context(), request)
				if s.require(err); len(page.Keys) != expectedCount {
					s.t.Fatalf("the scan after version %d has %d keys; expected %d", 1+version, len(page.Keys), expectedCount)
				}
				request.KnownTableVersion = page.TableVersion
				s.uploadFiles(1, 100)
			}
		}
	})
}
