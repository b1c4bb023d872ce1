// Package copyproof checks peers' copies by proofs, which take 32 bytes of an uplink for each part. Shard leaders and
// gateways use it before they remove a copy.
package copyproof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// EvidenceLifetime is how long the check of one copy permits the removal of another.
	EvidenceLifetime = 30 * time.Second
	// Window is the number of concurrent small requests to one peer.
	Window = 32
	// CallTimeout bounds one call to a peer.
	CallTimeout = 30 * time.Second
	// probeTimeout bounds an empty removal request, which a peer answers without using its disk.
	probeTimeout = 2 * time.Second
)

// Pass is one check of every part of some files of a volume, under a fresh nonce.
type Pass struct {
	VolumeID uint64
	Files    []*wire.FileEntry
	Nonce    []byte
}

// ProveParts passes a request for each part to prove, and returns the files of which all parts passed, and the time of the
// last request. A pass ends at a gap of EvidenceLifetime, so it lasts only as long as the peers' disks need.
func (p Pass) ProveParts(ctx context.Context, prove func(context.Context, *wire.ProveRequest) error) (seqset.Set, time.Time) {
	var parts errgroup.Group
	parts.SetLimit(Window)
	provenBytes, lastTime := make([]atomic.Int64, len(p.Files)), time.Now()
	for index, file := range p.Files {
		for offset := int64(0); offset < file.SealedSize; offset += wire.PartSize {
			if ctx.Err() != nil || syncutil.GetAge(lastTime) > EvidenceLifetime {
				break
			}
			length := min(wire.PartSize, file.SealedSize-offset)
			request := &wire.ProveRequest{VolumeId: p.VolumeID, File: file, Offset: offset, Length: length, Nonce: p.Nonce}
			lastTime = time.Now()
			parts.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, CallTimeout)
				defer cancel()
				if prove(ctx, request) == nil {
					provenBytes[index].Add(request.Length)
				}
				return nil
			})
		}
	}
	_ = parts.Wait() // provenBytes has the results.
	var proven []uint64
	for index, file := range p.Files {
		if provenBytes[index].Load() == file.SealedSize {
			proven = append(proven, file.Generation)
		}
	}
	return seqset.Of(proven...), lastTime
}

// CompareCopies is ProveParts for the files of which two peers give equal proofs, so that neither copy is worse than the
// other. It stops at the first part that differs or fails, and returns that error.
func (p Pass) CompareCopies(ctx context.Context, first, second link.Caller) (seqset.Set, time.Time, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	identical, lastTime := p.ProveParts(ctx, func(ctx context.Context, request *wire.ProveRequest) error {
		err := compareProofs(ctx, request, [...]link.Caller{first, second})
		if err != nil {
			cancel(err)
		}
		return err
	})
	return identical, lastTime, context.Cause(ctx)
}

func compareProofs(ctx context.Context, request *wire.ProveRequest, peers [2]link.Caller) error {
	var calls errgroup.Group
	var digests [2][]byte
	for index, peer := range peers {
		calls.Go(func() error {
			response, err := wire.Prove.Call(ctx, peer, request)
			digests[index] = response.GetDigest()
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if len(digests[0]) == 0 || !bytes.Equal(digests[0], digests[1]) {
		return fmt.Errorf("the copies differ at offset %d of generation %d", request.Offset, request.File.Generation)
	}
	return nil
}

// ProbeRemoval fails unless a peer answers a removal request promptly.
func ProbeRemoval(ctx context.Context, peer link.Caller, volumeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := wire.Remove.Call(ctx, peer, &wire.RemoveRequest{VolumeId: volumeID})
	return err
}

// FetchFencingToken fails for a peer that issues none, so no request can wait there and then remove a last copy.
func FetchFencingToken(ctx context.Context, peer link.Caller, volumeID uint64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	response, err := wire.ListDamagedCopies.Call(ctx, peer, &wire.DamagedCopiesRequest{VolumeId: volumeID})
	if err == nil && response.FencingToken == 0 {
		err = errors.New("the peer is outdated")
	}
	return response.GetFencingToken(), err
}

// FenceDrops makes a peer refuse to drop a volume under any placement number below placement, and then lists its intact copies.
func FenceDrops(ctx context.Context, peer link.Caller, volumeID uint64, placement uint32) (seqset.Set, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	inventory, err := wire.Activate.Call(ctx, peer, &wire.PlacementRequest{VolumeId: volumeID, Placement: placement})
	if err != nil {
		return "", err
	}
	return seqset.Parse(inventory.Generations)
}
