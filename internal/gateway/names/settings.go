package names

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// SetCORSRules replaces a bucket's CORS rules, and returns once no gateway applies the earlier ones.
func (s *Store) SetCORSRules(ctx context.Context, bucket string, rules []*wire.CorsRule) error {
	edit := func(settings *wire.BucketSettings) error {
		settings.CorsRules = rules
		return nil
	}
	if err := s.editSettings(ctx, bucket, edit, "cors_rule_count", len(rules)); err != nil {
		return err
	}
	return waitForSnapshotExpiry(ctx)
}

// SetBucketTags replaces a bucket's tags.
func (s *Store) SetBucketTags(ctx context.Context, bucket string, tags []*wire.Tag) error {
	edit := func(settings *wire.BucketSettings) error {
		settings.Tags = tags
		return nil
	}
	return s.editSettings(ctx, bucket, edit, "tag_count", len(tags))
}

// editSettings keeps the settings that edit leaves. summary has the log attributes that describe the change.
func (s *Store) editSettings(ctx context.Context, bucket string, edit func(*wire.BucketSettings) error, summary ...any) error {
	// Whoever may delete the bucket may replace its settings.
	if err := auth.AuthorizeActor(ctx, auth.ActionDelete, auth.Prefix(bucket, "")); err != nil {
		return err
	}
	actor, subject := auth.GetActor(ctx), append([]any{"bucket", bucket}, summary...)
	for range maxAttempts {
		record, shards, err := s.readBucket(ctx, bucket)
		if err != nil {
			return err
		}
		if err := changeguard.CheckVersion(ctx, record.Version); err != nil {
			return err
		}
		next := makeNextVersion(record, wire.BucketRecord_STATE_ACTIVE)
		next.Settings = proto.CloneOf(cmp.Or(record.Settings, &wire.BucketSettings{}))
		if err := edit(next.Settings); err != nil {
			return err
		}
		actor.LogIntent(s.config.Logger, "set_bucket", subject...)
		if isDone, _, err := s.commitBucket(ctx, shards[0], fmt.Sprint("set_bucket ", summary), bucket, record, next); isDone || err != nil {
			actor.LogChange(s.config.Logger, "set_bucket", err, subject...)
			return err
		}
	}
	return newContentionError(bucket)
}
