package operator

import (
	"context"
	"encoding/hex"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listDigests returns the hashes of the verified claims of batch, by generation.
func (e *evidence) listDigests(batch []claim) map[uint64][]byte {
	digests := map[uint64][]byte{}
	for _, c := range batch {
		if digest := e.digests[c.generation]; len(digest) > 0 {
			digests[c.generation] = digest
		}
	}
	return digests
}

// finishShard makes the calls that earlier releases of the coordinators lack.
func (r *recovery) finishShard(ctx context.Context, shard uint32) error {
	if !r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		return nil
	}
	if r.IgnoresExpiredPeers {
		if _, err := wire.IgnoreExpiredPeers.Call(ctx, r.getShardLeader(shard), &wire.ShardRequest{Shard: shard}); err != nil {
			return err
		}
	}
	if r.OnFile == nil {
		return nil
	}
	return r.reportRecordedFiles(ctx, shard)
}

// reportRecordedFiles includes the files of commands whose responses were lost, in this run or an interrupted one.
func (r *recovery) reportRecordedFiles(ctx context.Context, shard uint32) error {
	for request := (&wire.ListRecoveredFilesRequest{Shard: shard}); ; {
		page, err := wire.ListRecoveredFiles.Call(ctx, r.getShardLeader(shard), request)
		if err != nil || len(page.Files) == 0 {
			return err
		}
		for _, file := range page.Files {
			size, err := crypt.ComputePlainSize(file.SealedSize)
			if err == nil {
				err = r.OnFile(RecoveredFile{SHA256: hex.EncodeToString(file.Sha256), Size: size, FileID: hex.EncodeToString(file.FileId)})
			}
			if err != nil {
				return err
			}
			request.AfterFileId = file.FileId
		}
	}
}
