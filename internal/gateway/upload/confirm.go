package upload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The values of wire.Copy.State that this package reads or sets.
const (
	copyStateOnline    = "online"
	copyStateRejoining = "rejoining"
	// CopyStateLost means that the holder lacks the copy, or that the copy is corrupt.
	CopyStateLost = "lost"
	// CopyStateUnresponsive means that the holder is listed as connected, but gave no proof.
	CopyStateUnresponsive = "unresponsive"
)

// newStoredSession returns a session without a body for a committed file's generation, and the copies on record.
func (u *Uploader) newStoredSession(ctx context.Context, hash [32]byte) (*uploadSession, []*wire.Copy, error) {
	id := u.config.Key.ComputeFileID(hash)
	description, err := u.config.Shards.DescribeFile(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	shard, err := u.config.Shards.GetFileShard(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	record, err := shardclient.Call(ctx, shard, wire.Lookup, &wire.LookupRequest{Shard: shard.Index, FileId: id[:], Linearizable: true})
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", fetch.ErrUnavailable, err)
	}
	if !record.Found || record.IsBlocked {
		return nil, nil, locate.ErrNotFound
	}
	size, err := crypt.ComputePlainSize(record.File.GetSealedSize())
	if err != nil {
		return nil, nil, err
	}
	session := u.newSession(shard, id, size)
	session.volumeID = record.VolumeId
	session.file = &wire.FileEntry{FileId: id[:], Generation: record.File.Generation, SealedSize: record.File.SealedSize}
	return session, description.Copies, nil
}

// Confirm applies the acknowledgement rule to a stored file whose bytes the gateway does not have.
// It writes no copy. After ErrRefused, Store may still succeed, because it can replace copies.
//
// With no body to compare, each holder returns a random chunk, and all must give equal proofs of the whole copy.
func (u *Uploader) Confirm(ctx context.Context, hash [32]byte) error {
	permit := u.config.Admission.NewPermit(0)
	defer permit.Close()
	if err := permit.Admit(ctx, admission.ClassUpload, false); err != nil {
		u.config.Metrics.CountRefusal(ctx, err)
		return err
	}
	s, copies, err := u.newStoredSession(ctx, hash)
	if err != nil {
		return err
	}
	for _, entry := range copies {
		if entry.State == copyStateOnline && entry.ChurnGroup != "" {
			group := slices.IndexFunc(copies, func(other *wire.Copy) bool { return other.ChurnGroup == entry.ChurnGroup })
			s.targets = append(s.targets, &uploadTarget{peer: u.config.Health.GetPeer(entry.PeerId), hasCopy: true, group: int32(group)})
		}
	}
	s.comparison = &proofComparison{cipher: u.config.Key.NewFileCipher(s.id, s.size), nonce: wire.NewProofNonce()}
	var cancel context.CancelFunc
	s.transferContext, cancel = context.WithCancel(ctx)
	defer s.transfers.Wait()
	defer cancel()
	s.announceCommit()
	if _, err := s.awaitRule(ctx); err != nil {
		return fmt.Errorf("%w: %s", ErrRefused, err.Error())
	}
	return nil
}

// proofComparison compares the holders' proofs under one nonce with each other.
type proofComparison struct {
	cipher *crypt.FileCipher
	nonce  []byte
	// expected has a hash of each part's proof, from the first holder that finished.
	expected atomic.Pointer[[][sha256.Size]byte]
}

func (s *uploadSession) compareCopy(ctx context.Context, target *uploadTarget) error {
	prover, actual := s.newProver(target.peer), make([][sha256.Size]byte, peerwrite.CountParts(s.size))
	target.expectProgress(prover.getStallTimeout())
	err := prover.checkRandomChunk(ctx, s.comparison.cipher)
	if err == nil && crypt.CountChunks(s.size) > 1 {
		err = s.fetchProofs(ctx, target, s.comparison.nonce, func(_ context.Context, index int64, digest []byte) error {
			actual[index] = sha256.Sum256(digest)
			return nil
		})
	}
	if err != nil {
		s.reportIfDamaged(target.peer, err)
		return err
	}
	if s.comparison.expected.CompareAndSwap(nil, &actual); !slices.Equal(actual, *s.comparison.expected.Load()) {
		// Only the body can show which holder is wrong, so neither is reported.
		return fmt.Errorf("the proof of peer %016x differs from that of another holder", target.peer.ID)
	}
	return nil
}

// CheckCopies is ListCopies, but checks a random chunk on each connected holder. A copy that fails has CopyStateLost
// and is reported to the leader, or has CopyStateUnresponsive.
func (u *Uploader) CheckCopies(ctx context.Context, hash [32]byte) (crypt.FileID, []*wire.Copy, error) {
	s, copies, err := u.newStoredSession(ctx, hash)
	if err != nil {
		return crypt.FileID{}, nil, err
	}
	cipher := u.config.Key.NewFileCipher(s.id, s.size)
	var checks sync.WaitGroup
	for _, entry := range copies {
		if entry.State != copyStateOnline && entry.State != copyStateRejoining {
			continue
		}
		checks.Go(func() {
			peer := u.config.Health.GetPeer(entry.PeerId)
			err := s.newProver(peer).checkRandomChunk(ctx, cipher)
			if s.reportIfDamaged(peer, err); fetch.IsDamaged(err) {
				entry.State = CopyStateLost
			} else if err != nil {
				entry.State = CopyStateUnresponsive
			}
		})
	}
	checks.Wait()
	return s.id, copies, ctx.Err()
}
