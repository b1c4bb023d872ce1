package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// A starting gateway copies the logs of tombstoneSourceCount others, because one may have lost its disk too.
	tombstoneSourceCount   = 3
	maxTombstoneCopies     = 8
	tombstonePageSize      = 8192
	tombstonePageTimeout   = time.Second
	tombstoneRetryInterval = time.Second
)

// copyTombstones obtains the tombstones that this gateway's disk may lack. It closes hasAskedForTombstones after its
// first round, and returns once another gateway has answered.
func (g *Gateway) copyTombstones() {
	finishRound := sync.OnceFunc(func() { close(g.hasAskedForTombstones) })
	for {
		var sourceCount atomic.Int64
		var copies errgroup.Group
		copies.SetLimit(maxTombstoneCopies)
		addresses := g.cluster.GetDirectory().GetGatewayAddresses()
		for _, index := range rand.Perm(len(addresses)) {
			copies.Go(func() error {
				if addresses[index] != g.address && sourceCount.Load() < tombstoneSourceCount && g.copyTombstonesFrom(addresses[index]) == nil {
					sourceCount.Add(1)
				}
				return nil
			})
		}
		_ = copies.Wait() // The copies return no error.
		finishRound()
		if sourceCount.Load() > 0 || !syncutil.Sleep(g.ctx, tombstoneRetryInterval) {
			return
		}
	}
}

func (g *Gateway) copyTombstonesFrom(address string) error {
	for request := (&wire.ListTombstonesRequest{}); ; {
		ctx, cancel := context.WithTimeout(g.ctx, tombstonePageTimeout)
		page, err := wire.ListTombstones.Call(ctx, g.getGateway(address), request)
		cancel()
		if err != nil || len(page.Tombstones) == 0 {
			return err
		}
		if err := g.storeTombstones(page.Tombstones); err != nil {
			return err
		}
		request = &wire.ListTombstonesRequest{StartIndex: page.NextIndex}
	}
}

// storeTombstones adds tombstones to the log, and syncs all of it.
func (g *Gateway) storeTombstones(tombstones []*wire.Tombstone) error {
	for _, deleted := range tombstones {
		id, err := crypt.ParseFileID(deleted.FileId)
		if err != nil {
			return link.Errorf(link.CodeInvalid, "%w", err)
		}
		g.tombstones.addRecord(tombstoneRecord{tombstoneKey{deleted.Epoch, id, deleted.VolumeId}, deleted.Generation})
	}
	return g.tombstones.syncFile()
}

func (g *Gateway) listTombstones(_ context.Context, request *wire.ListTombstonesRequest) (*wire.ListTombstonesResponse, error) {
	records, nextIndex := g.tombstones.listRecords(request.StartIndex, tombstonePageSize)
	page := &wire.ListTombstonesResponse{NextIndex: nextIndex}
	for _, record := range records {
		page.Tombstones = append(page.Tombstones, &wire.Tombstone{
			Epoch: record.Key.Epoch, FileId: record.Key.FileID[:], VolumeId: record.Key.VolumeID, Generation: record.Generation,
		})
	}
	return page, nil
}
