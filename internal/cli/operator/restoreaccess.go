package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mergeGatewayDirectories returns a restore's directory with the revocations, numbers of copies and later
// registrations of the gateways that answer, and with an epoch time above theirs and the backup's. The other gateways
// send their revocations and registrations when they reach the new cluster.
func (s *Session) mergeGatewayDirectories(ctx context.Context, directory *wire.Directory, backup *Backup, now time.Time) *wire.Directory {
	answers, failures := s.listGatewayDirectories(ctx, directory.GatewayAddresses, statusTimeout)
	for address, err := range failures {
		s.logger.Warn("a gateway did not list its revocations and numbers of copies", "gateway", address, "error", err)
	}
	merged := proto.CloneOf(directory)
	merged.EpochTimeMs = advanceEpochTime(now.UnixMilli(), directory.EpochTimeMs)
	if backup != nil {
		merged.RestoreSource = wire.NewRestoreSource(backup.Directory)
	}
	if backup == nil || slices.ContainsFunc(answers, (*wire.Directory).GetIsShardCountUnverified) {
		merged.IsShardCountUnverified = true
	}
	for _, answer := range answers {
		merged = merged.MergeRevocations(answer)
		if backup == nil || isLaterDirectory(answer, backup.Directory) {
			addGateways(merged, answer.GetGatewayAddresses())
		}
		merged.Settings.RaiseCopyCounts(answer.GetSettings())
		merged.EpochTimeMs = advanceEpochTime(merged.EpochTimeMs, answer.GetEpochTimeMs())
	}
	if backup != nil {
		removeGateways(merged, backup.Directory, answers)
	}
	merged.AssignRegistrationIDs(directory, 0)
	return merged
}

// removeGateways repeats the removals that followed the backup. Deletes have not awaited those gateways since, and only
// a directory that lacks them makes them stop serving. A directory of a later epoch can lack a gateway that was never removed,
// so only the addresses that its restore source knows count.
func removeGateways(merged, saved *wire.Directory, answers []*wire.Directory) {
	latest := saved
	for _, answer := range answers {
		if isLaterDirectory(answer, latest) {
			latest = answer
		}
	}
	if latest == saved {
		return
	}
	merged.GatewayAddresses = slices.DeleteFunc(merged.GatewayAddresses, func(address string) bool {
		isKnown := latest.Epoch == saved.Epoch || slices.Contains(latest.RestoreSource.GetKnownGatewayAddresses(), address)
		return isKnown && !slices.Contains(latest.GatewayAddresses, address)
	})
}

// isLaterDirectory reports whether answer may have changes that saved lacks. Only versions of one epoch are comparable.
func isLaterDirectory(answer, saved *wire.Directory) bool {
	if answer.GetEpoch() == saved.Epoch {
		return answer.GetVersion() > saved.Version
	}
	return answer.GetEpochTimeMs() >= saved.EpochTimeMs
}

// addGateways registers addresses, because deletes and revocations await only the registered gateways.
func addGateways(directory *wire.Directory, addresses []string) {
	for _, address := range addresses {
		if !slices.Contains(directory.GatewayAddresses, address) {
			directory.GatewayAddresses = append(directory.GatewayAddresses, address)
		}
	}
}

// advanceEpochTime returns timeMs, unless the clock went back since an earlier epoch began. The time is the restored
// groups' first Raft term, so it must then exceed that epoch's by more than the number of its elections.
func advanceEpochTime(timeMs, earlierMs int64) int64 {
	if timeMs > earlierMs {
		return timeMs
	}
	return earlierMs + time.Hour.Milliseconds()
}

// closePublicBuckets ends anonymous reads in a chunk of a backup, because they may have been ended since. It returns the
// buckets that were public.
func closePublicBuckets(chunk *wire.StateChunk) (buckets []string, err error) {
	if chunk.GroupId != wire.GetShardGroup(0) {
		return nil, nil
	}
	records := make([]byte, 0, len(chunk.Records))
	err = consensus.DecodeRecords(chunk.Records, func(key, value []byte) (err error) {
		if key[0] == byte(wire.NameTable_NAME_TABLE_BUCKETS) {
			record := &wire.BucketRecord{}
			if err := proto.Unmarshal(value, record); err != nil {
				return fmt.Errorf("decode the record of bucket %q: %w", key[1:], err)
			}
			if record.ClosePublicRead() {
				buckets = append(buckets, string(key[1:]))
			}
			value, err = proto.Marshal(record)
		}
		records = protowire.AppendBytes(protowire.AppendBytes(records, key), value)
		return err
	})
	chunk.Records = records
	return buckets, err
}
