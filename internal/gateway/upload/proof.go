package upload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// copyProver obtains proofs of possession of one generation from one peer.
type copyProver struct {
	peer     *health.Peer
	volumeID uint64
	file     *wire.FileEntry
	// size is the file's plaintext size.
	size int64
}

// getStallTimeout allows for a peer whose uplink is busy.
func (p *copyProver) getStallTimeout() time.Duration {
	estimate := p.peer.EstimateRead(time.Now(), 0)
	return writeStallTimeout + 2*estimate.PredictTime(min(p.file.SealedSize, peerwrite.PartWindow*wire.PartSize))
}

func (p *copyProver) readRange(ctx context.Context, offset, length int64) (sealed []byte, err error) {
	request := &wire.ReadRequest{VolumeId: p.volumeID, FileId: p.file.FileId, Offset: offset, Length: length}
	timeout := peerwrite.PartTimeout + p.getStallTimeout()
	err = p.peer.GuardCall(ctx, timeout, func(ctx context.Context, caller link.Caller) (err error) {
		_, sealed, err = wire.Read.CallWithPayload(ctx, caller, request, nil)
		return err
	})
	return sealed, err
}

// fetchProof returns wire.ComputeProof of the peer's bytes of chunks.
func (p *copyProver) fetchProof(ctx context.Context, chunks crypt.ChunkRange, nonce []byte) (digest []byte, err error) {
	return p.fetchRangeProof(ctx, chunks.GetSealedOffset(), chunks.GetSealedLength(p.size), nonce)
}

// fetchRangeProof returns wire.ComputeProof of a range of the peer's sealed bytes.
func (p *copyProver) fetchRangeProof(ctx context.Context, offset, length int64, nonce []byte) (digest []byte, err error) {
	request := &wire.ProveRequest{VolumeId: p.volumeID, File: p.file, Offset: offset, Length: length, Nonce: nonce}
	err = p.peer.GuardCall(ctx, peerwrite.PartTimeout, func(ctx context.Context, caller link.Caller) error {
		answer, err := wire.Prove.Call(ctx, caller, request)
		digest = answer.GetDigest()
		return err
	})
	return digest, err
}

// checkRandomChunk authenticates one chunk of the copy, and has the peer prove that it is from a synced copy.
func (p *copyProver) checkRandomChunk(ctx context.Context, cipher *crypt.FileCipher) error {
	index := rand.Int64N(crypt.CountChunks(p.size))
	chunks, nonce := crypt.ChunkRange{First: index, End: index + 1}, wire.NewProofNonce()
	digest, err := p.fetchProof(ctx, chunks, nonce)
	if err != nil {
		return err
	}
	sealed, err := p.readRange(ctx, chunks.GetSealedOffset(), chunks.GetSealedLength(p.size))
	if err != nil {
		return err
	}
	if _, err := cipher.Open(nil, sealed, index); err != nil || !bytes.Equal(digest, wire.ComputeProof(nonce, sealed)) {
		return fetch.ErrCorruptCopy
	}
	return nil
}

func (s *uploadSession) newProver(peer *health.Peer) *copyProver {
	return &copyProver{peer: peer, volumeID: s.volumeID, file: s.file, size: s.size}
}

// fetchProofs passes the proof of each part of a target's copy to check, concurrently.
func (s *uploadSession) fetchProofs(ctx context.Context, target *uploadTarget, nonce []byte, check func(ctx context.Context, index int64, digest []byte) error) error {
	prover := s.newProver(target.peer)
	stallTimeout := prover.getStallTimeout()
	target.expectProgress(stallTimeout)
	return peerwrite.TransferParts(ctx, s.size, nil, func(ctx context.Context, index int64) error {
		digest, err := prover.fetchProof(ctx, peerwrite.GetPartChunks(index, s.size), nonce)
		if err != nil {
			return err
		}
		target.expectProgress(stallTimeout)
		return check(ctx, index, digest)
	})
}

// verifyCopy checks a target's proofs against the upload. Sealing is deterministic, so the ciphertexts are equal.
func (s *uploadSession) verifyCopy(ctx context.Context, target *uploadTarget) error {
	nonce := wire.NewProofNonce()
	return s.fetchProofs(ctx, target, nonce, func(ctx context.Context, index int64, digest []byte) error {
		return s.sealer.usePart(ctx, index, func(part peerwrite.Part) error {
			if !bytes.Equal(digest, wire.ComputeProof(nonce, part.Data)) {
				return fetch.ErrCorruptCopy
			}
			return nil
		})
	})
}

const (
	newCopySampleBytes = 64
	partSealedBytes    = peerwrite.PartChunks * crypt.SealedChunkSize
)

// drawChallenge selects a random range within one part of the file.
func (s *uploadSession) drawChallenge() *wire.Challenge {
	offset := rand.Int64N(max(s.file.SealedSize-newCopySampleBytes, 0) + 1)
	length := min(newCopySampleBytes, s.file.SealedSize-offset, partSealedBytes-offset%partSealedBytes)
	return &wire.Challenge{Offset: offset, Length: length, Nonce: wire.NewProofNonce()}
}

// verifyNewCopy checks a target's proof of the copy that it has just confirmed, because its word alone is no copy.
// It requests the proof if the confirmation had no digest.
func (s *uploadSession) verifyNewCopy(ctx context.Context, target *uploadTarget, challenge *wire.Challenge, digest []byte) (err error) {
	if len(digest) == 0 {
		prover := s.newProver(target.peer)
		target.expectProgress(prover.getStallTimeout())
		if digest, err = prover.fetchRangeProof(ctx, challenge.Offset, challenge.Length, challenge.Nonce); err != nil {
			return fmt.Errorf("peer %016x did not prove the copy that it confirmed: %w", target.peer.ID, err)
		}
	}
	return s.sealer.usePart(ctx, challenge.Offset/partSealedBytes, func(part peerwrite.Part) error {
		if !bytes.Equal(digest, wire.ComputeProof(challenge.Nonce, part.Data[challenge.Offset%partSealedBytes:][:challenge.Length])) {
			return fmt.Errorf("peer %016x gave a wrong proof of the copy that it confirmed: %w", target.peer.ID, fetch.ErrCorruptCopy)
		}
		return nil
	})
}

// reportIfDamaged tells the leader if err means that a peer's copy is missing or corrupt.
func (s *uploadSession) reportIfDamaged(peer *health.Peer, err error) {
	if fetch.IsDamaged(err) {
		s.shard.ReportDamage(s.volumeID, s.file.Generation, peer.ID, err)
	}
}
