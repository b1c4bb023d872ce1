package names

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/text/unicode/norm"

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
	buckets   map[string]*PublicBucket
	corsRules map[string][]*wire.CorsRule
	// privatePrefixes are in normalization form C.
	privatePrefixes map[string][]string
	// tableVersion is wire.ScanNamesResponse.TableVersion.
	tableVersion uint64
	scannedAt    time.Time
	// lease also ends while the machine is suspended.
	lease syncutil.Lease
	// refreshCount is the number of intervals of snapshotRefreshAge that had passed when the latest refresh began.
	refreshCount atomic.Int64
}

func (p *publicSnapshot) addBucket(bucket string, record *wire.BucketRecord) {
	// A deleted bucket can be created again during the snapshot's lifetime, and then inherits its private prefixes.
	for _, prefix := range record.Settings.GetPrivatePrefixes() {
		p.privatePrefixes[bucket] = append(p.privatePrefixes[bucket], norm.NFC.String(prefix))
	}
	if !isExisting(record) {
		return
	}
	if rules := record.Settings.GetCorsRules(); len(rules) > 0 {
		p.corsRules[bucket] = rules
	}
	if p.buckets[bucket] = nil; record.Settings.GetPublicRead() {
		p.buckets[bucket] = &PublicBucket{[]string{fmt.Sprintf("public, max-age=%d, must-revalidate", record.Settings.MaxAgeS)}}
	}
}

func (p *publicSnapshot) hasPrivatePrefix(name Name) bool {
	prefixes := p.privatePrefixes[name.Bucket]
	if len(prefixes) == 0 {
		return false
	}
	// A prefix covers every spelling that looks equal, because its operator cannot see which one is stored.
	// With the slash, it also covers the object that has its name.
	key := norm.NFC.String(name.Key) + "/"
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (p *publicSnapshot) findBucket(name Name) *PublicBucket {
	if p.hasPrivatePrefix(name) {
		return nil
	}
	return p.buckets[name.Bucket]
}

// HasPrivatePrefix reports whether name is under a private prefix of its bucket, at the cost of FindPublicBucket.
func (s *Store) HasPrivatePrefix(ctx context.Context, name Name) (bool, error) {
	snapshot, err := s.getFreshSnapshot(ctx)
	if err != nil {
		return false, err
	}
	return snapshot.hasPrivatePrefix(name), nil
}

// FindPublicBucket returns nil unless name's bucket allows anonymous reads of its key, or of any key if that is empty. Under
// steady traffic it takes no lock and waits for no coordinator.
func (s *Store) FindPublicBucket(ctx context.Context, name Name) (*PublicBucket, error) {
	snapshot, err := s.getFreshSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.findBucket(name), nil
}

// FindCORSRules returns the CORS rules of name's bucket, which the caller must not modify, at the cost of FindPublicBucket.
func (s *Store) FindCORSRules(ctx context.Context, name Name) (rules []*wire.CorsRule, isPublic bool, err error) {
	snapshot, err := s.getFreshSnapshot(ctx)
	if err != nil {
		return nil, false, err
	}
	return snapshot.corsRules[name.Bucket], snapshot.findBucket(name) != nil, nil
}

func (s *Store) getFreshSnapshot(ctx context.Context) (*publicSnapshot, error) {
	for calledAt := time.Now(); ; {
		// A scan that began after this call is current for it, whatever the wall clock has done since.
		if snapshot := s.publicSnapshot.Load(); snapshot != nil && (snapshot.lease.IsValidAt(calledAt) || snapshot.scannedAt.After(calledAt)) {
			if count := int64(calledAt.Sub(snapshot.scannedAt) / snapshotRefreshAge); count > snapshot.refreshCount.Load() {
				snapshot.refreshCount.Store(count)
				s.startPublicScan()
			}
			return snapshot, nil
		}
		if err := s.waitForPublicScan(ctx); err != nil {
			return nil, err
		}
	}
}

func (s *Store) waitForPublicScan(ctx context.Context) (err error) {
	if err := s.publicWaiters.beginWait(); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		err = fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
	case result := <-s.startPublicScan():
		err = result.Err
	}
	s.publicWaiters.endWait(err == nil)
	return err
}

// startPublicScan joins the scan in progress, if there is one.
func (s *Store) startPublicScan() <-chan singleflight.Result {
	return s.publicScans.DoChan("", func() (any, error) {
		snapshot := &publicSnapshot{
			buckets: map[string]*PublicBucket{}, corsRules: map[string][]*wire.CorsRule{}, privatePrefixes: map[string][]string{}, scannedAt: time.Now(),
		}
		snapshot.lease.Renew(snapshot.scannedAt.Add(snapshotLifetime))
		if err := s.loadSnapshot(snapshot, cmp.Or(s.publicSnapshot.Load(), &publicSnapshot{})); err != nil {
			return nil, err
		}
		s.publicSnapshot.Store(snapshot)
		return snapshot, nil
	})
}

// loadSnapshot fills next. It takes the buckets of previous if shard 0 confirms that none has changed.
func (s *Store) loadSnapshot(next, previous *publicSnapshot) error {
	shards, err := s.listShards(s.ctx)
	if err != nil {
		return err
	}
	request := &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS), Limit: MaxListEntries, KnownTableVersion: previous.tableVersion}
	page, err := shards[0].scanPage(s.ctx, request)
	if err != nil {
		return err
	}
	if next.tableVersion = page.TableVersion; next.tableVersion != 0 && next.tableVersion == previous.tableVersion {
		next.buckets, next.corsRules, next.privatePrefixes = previous.buckets, previous.corsRules, previous.privatePrefixes
		return nil
	}
	request.KnownTableVersion = 0
	return visitPages(s.ctx, shards[0], request, page, func(key []byte, record *wire.BucketRecord) error {
		next.addBucket(string(key[1:]), record)
		return nil
	})
}

// PublicSettings are the fields of wire.BucketSettings that decide on anonymous reads.
type PublicSettings struct {
	PublicRead bool
	MaxAgeS    uint32
}

// SetPublicRead opens or closes a bucket, and returns once no gateway admits a request under its earlier settings.
func (s *Store) SetPublicRead(ctx context.Context, bucket string, settings PublicSettings) error {
	edit := func(stored *wire.BucketSettings) error {
		stored.PublicRead, stored.MaxAgeS = settings.PublicRead, settings.MaxAgeS
		return nil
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
