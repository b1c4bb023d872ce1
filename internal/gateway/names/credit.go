package names

// Credits let a write be checked against its bucket's quota by its own shard alone. In each round, every shard gets one credit, and
// all credits together are half of the space that was left.
//
// A gateway uses a round's credits only after it has read that round in every shard, and has seen that they fit the quota beside the
// usage. Any other write needs a round without credits, and its shard refuses it once a later round has begun. So whoever uses credits has
// counted all such writes. A round that grants no bytes revokes the credits.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minWritesPerCredit keeps a round, which commits in every shard, from costing more than the readings that it saves.
const minWritesPerCredit = 16

// errCreditChanged permits another attempt of a change with the same reference.
var errCreditChanged = errors.New("the shard's credit, or the replaced object, has changed")

func newQuotaContentionError(bucket string) error {
	return newContentionError(fmt.Sprintf("the quota of bucket %q", bucket))
}

// quotaReading is a bucket's state in all shards, while they have the same round.
type quotaReading struct {
	// directory is from before the reading.
	directory      *wire.Directory
	permitsCredits bool
	round          uint64
	// roundSeenAt is when this gateway first read round.
	roundSeenAt            time.Time
	usedBytes, creditBytes int64
	// usages has an element for each shard.
	usages []*wire.BucketUsage
}

// permitsCredits is false while a gateway of an earlier release may be running, because its writes count no credits.
func permitsCredits(directory *wire.Directory) bool {
	return directory.CatalogVersion >= wire.CatalogVersion5 && !slices.ContainsFunc(directory.ListAwaitedGateways(), func(address string) bool {
		return directory.GatewayIncarnations[address].GetResources() == nil
	})
}

// getQuotaReading returns the latest reading, or nil.
func (s *Store) getQuotaReading(bucket string) *quotaReading {
	stored, _ := s.quotaReadings.Load(bucket)
	reading, _ := stored.(*quotaReading)
	return reading
}

// readQuota finishes a round that only some shards have, and records the reading for findCreditRound.
func (s *Store) readQuota(ctx context.Context, bucket string) (*quotaReading, error) {
	for range maxAttempts {
		directory := s.getDirectory()
		reading := &quotaReading{directory: directory, permitsCredits: permitsCredits(directory), roundSeenAt: time.Now()}
		usages, err := s.readShardUsages(ctx, bucket)
		if err != nil {
			return nil, err
		}
		var latest *wire.QuotaCredit
		reading.usages = usages
		for _, usage := range usages {
			reading.usedBytes, reading.creditBytes = reading.usedBytes+usage.SumBytes(), reading.creditBytes+usage.Credit.GetRemainingBytes()
			if usage.Credit.GetRound() > reading.round {
				latest, reading.round = usage.Credit, usage.Credit.Round
			}
		}
		if !slices.ContainsFunc(usages, func(usage *wire.BucketUsage) bool { return usage.Credit.GetRound() != reading.round }) {
			if previous := s.getQuotaReading(bucket); previous != nil && previous.round == reading.round {
				reading.roundSeenAt = previous.roundSeenAt
			}
			s.quotaReadings.Store(bucket, reading)
			return reading, nil
		}
		if err := s.grantCredits(ctx, bucket, reading.round, latest.GetGrantedBytes()); err != nil {
			return nil, err
		}
	}
	return nil, newQuotaContentionError(bucket)
}

// grantCredits returns once every shard has round or a later one. Concurrent calls for a round share the commands of the first.
func (s *Store) grantCredits(ctx context.Context, bucket string, round uint64, grantedBytes int64) error {
	command := &wire.NameCommand{Command: &wire.NameCommand_GrantCredit{GrantCredit: &wire.GrantCredit{Bucket: bucket, Round: round, GrantedBytes: grantedBytes}}}
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
	case result := <-s.creditGrants.DoChan(fmt.Sprint(bucket, "/", round), func() (any, error) {
		return nil, visitShards(s.ctx, *s.shards.Load(), func(ctx context.Context, shard *shard) error {
			_, err := shard.applyCommand(ctx, command)
			return err
		})
	}):
		return result.Err
	}
}

// findCreditRound returns the round in which shard had a credit of size bytes at the latest reading, or nil. Any change of the
// directory ends a reading, because the bucket may have had another quota or none meanwhile.
func (s *Store) findCreditRound(bucket string, shard *shard, size int64) *uint64 {
	reading, directory := s.getQuotaReading(bucket), s.getDirectory()
	if quotaBytes := directory.GetQuota(bucket); reading == nil || quotaBytes == nil ||
		directory.Epoch != reading.directory.Epoch || directory.Version != reading.directory.Version || !reading.hasCredit(shard, size, *quotaBytes) {
		return nil
	}
	return &reading.round
}

func (r *quotaReading) hasCredit(shard *shard, size, quotaBytes int64) bool {
	return r.permitsCredits && size <= r.usages[shard.index].Credit.GetRemainingBytes() && r.usedBytes+r.creditBytes <= quotaBytes
}

// computeGrant returns the bytes of each shard's credit in a round that a write of size bytes to shard should begin, or zero.
func (r *quotaReading) computeGrant(shard *shard, size, quotaBytes int64) int64 {
	grantedBytes := (quotaBytes - r.usedBytes) / 2 / int64(len(r.usages))
	// The write that revoked the credits needs time to commit.
	isRevoked := r.round > 0 && r.usages[shard.index].Credit.GrantedBytes == 0 && time.Since(r.roundSeenAt) < callTimeout
	if isRevoked || size > grantedBytes/minWritesPerCredit || !r.permitsCredits {
		return 0
	}
	return grantedBytes
}
