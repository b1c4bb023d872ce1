package catalog

import "github.com/selwyn-commons/holdfast/internal/protocol/wire"

func (s *testShard) raiseVersion() {
	batch := s.db.NewIndexedBatch()
	requireSuccess(s.t, RaiseShardVersion(batch, &wire.Directory{CatalogVersion: wire.CatalogVersion3}))
	requireSuccess(s.t, batch.Commit(nil))
	requireSuccess(s.t, s.Load(s.db))
}

func openVersion3Shard(t fataler) *testShard {
	shard := openTestShard(t)
	shard.raiseVersion()
	return shard
}
