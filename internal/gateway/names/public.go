package names

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A gateway uses its snapshot of the public buckets for snapshotLifetime from the start of the linearizable scan that
// made it. A change therefore applies on every gateway, reachable or not, snapshotExpiryWait after its commit.
const (
	// snapshotLifetime outlasts snapshotRefreshAge plus an election.
	snapshotLifetime   = 2 * time.Second
	snapshotRefreshAge = 250 * time.Millisecond
	// The margin covers clock rates that differ.
	snapshotExpiryWait = snapshotLifetime + snapshotLifetime/10
)

// PublicBucket describes a bucket that allows anonymous reads by name. It is immutable.
type PublicBucket struct{ cacheControl []string }

// GetCacheControl returns the Cache-Control of an anonymous read of object. The caller must not modify it.
func (b *PublicBucket) GetCacheControl(object *Object) []string {
	if stored := GetHeader(object, "Cache-Control"); stored != "" {
		return []string{stored}
	}
	return b.cacheControl
}

// publicSnapshot has every bucket, so the coordinators' load does not depend on what anonymous clients request,
// and a private bucket cannot be told from an absent one.
type publicSnapshot struct {
	// buckets has nil for a private bucket.
	buckets      map[string]*PublicBucket
	corsRules    map[string][]*wire.CorsRule
	scannedAt    time.Time
	isRefreshing atomic.Bool
}

// FindPublicBucket returns nil unless bucket allows anonymous reads. Under steady traffic it takes no lock and waits
// for no coordinator.
func (s *Store) FindPublicBucket(ctx context.Context, bucket string) (*PublicBucket, error) {
	snapshot, err := s.getFreshSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.buckets[bucket], nil
}

// FindCORSRules returns a bucket's CORS rules, which the caller must not modify, at the cost of FindPublicBucket.
func (s *Store) FindCORSRules(ctx context.Context, bucket string) (rules []*wire.CorsRule, isPublic bool, err error) {
	snapshot, err := s.getFreshSnapshot(ctx)
	if err != nil {
		return nil, false, err
	}
	return snapshot.corsRules[bucket], snapshot.buckets[bucket] != nil, nil
}

func (s *Store) getFreshSnapshot(ctx context.Context) (*publicSnapshot, error) {
	for calledAt := time.Now(); ; {
		if snapshot := s.publicSnapshot.Load(); snapshot != nil {
			if age := calledAt.Sub(snapshot.scannedAt); age < snapshotLifetime {
				if age > snapshotRefreshAge && !snapshot.isRefreshing.Swap(true) {
					s.startPublicScan()
				}
				return snapshot, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
		case result := <-s.startPublicScan():
			if result.Err != nil {
				return nil, result.Err
			}
		}
	}
}

// startPublicScan joins the scan in progress, if there is one.
func (s *Store) startPublicScan() <-chan singleflight.Result {
	return s.publicScans.DoChan("", func() (any, error) {
		snapshot := &publicSnapshot{buckets: map[string]*PublicBucket{}, corsRules: map[string][]*wire.CorsRule{}, scannedAt: time.Now()}
		buckets, err := s.ListBuckets(s.ctx)
		if err != nil {
			return nil, err
		}
		for _, bucket := range buckets {
			if rules := bucket.Settings.GetCorsRules(); len(rules) > 0 {
				snapshot.corsRules[bucket.Name] = rules
			}
			if snapshot.buckets[bucket.Name] = nil; bucket.Settings.GetPublicRead() {
				snapshot.buckets[bucket.Name] = &PublicBucket{[]string{fmt.Sprintf("public, max-age=%d, must-revalidate", bucket.Settings.MaxAgeS)}}
			}
		}
		s.publicSnapshot.Store(snapshot)
		return snapshot, nil
	})
}

// PublicSettings are the fields of wire.BucketSettings that decide on anonymous reads.
type PublicSettings struct {
	PublicRead bool
	MaxAgeS    uint32
}

// SetPublicRead opens or closes a bucket, and returns once no gateway admits a request under its earlier settings.
func (s *Store) SetPublicRead(ctx context.Context, bucket string, settings PublicSettings) error {
	edit := func(stored *wire.BucketSettings) {
		stored.PublicRead, stored.MaxAgeS = settings.PublicRead, settings.MaxAgeS
	}
	if err := s.editSettings(ctx, bucket, edit, "public_read", settings.PublicRead, "max_age_s", settings.MaxAgeS); err != nil {
		return err
	}
	return waitForSnapshotExpiry(ctx)
}

func waitForSnapshotExpiry(ctx context.Context) error {
	if !syncutil.Sleep(ctx, snapshotExpiryWait) {
		return fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
	}
	return nil
}
