package coordinator

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const changedVolumesPageSize = 1024

// registerLocationIndexMethods serves the gateways' location indexes. A leader need not confirm its term for them, because
// each page says which deletes it reflects.
func (c *coordinator) registerLocationIndexMethods(mux *link.Mux) {
	handleOnLeader(c, mux, wire.ListChangedVolumes,
		func(leader *shardleader.Leader, _ context.Context, request *wire.ListChangedVolumesRequest) (page *wire.ListChangedVolumesResponse, err error) {
			err = leader.GetBackgroundGroup(background.Indexing).View(func(reader pebble.Reader) (err error) {
				page, err = leader.Shard.ListChangedVolumes(reader, request.Cursor, changedVolumesPageSize, leader.PeerTable.IsStable)
				return err
			})
			return page, err
		})
	handleOnLeader(c, mux, wire.ListVolumeFiles,
		func(leader *shardleader.Leader, _ context.Context, request *wire.ListVolumeFilesRequest) (page *wire.ListVolumeFilesResponse, err error) {
			err = leader.GetBackgroundGroup(background.Indexing).View(func(reader pebble.Reader) (err error) {
				page, err = leader.Shard.ListVolumeFiles(reader, request, wire.MaxListedVolumeFiles)
				return err
			})
			return page, err
		})
}
