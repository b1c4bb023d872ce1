package transfer

import (
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
)

// PlanUndeletesAsOf returns an undelete for each key that existed at asOf, and has changed since. name selects the key with exactly
// that name, and the keys under prefix. versions and history list both. An undelete fails if its version is gone.
func (b *Batch) PlanUndeletesAsOf(ctx context.Context, name, prefix client.Name, asOf time.Time, versions, history iter.Seq2[client.Version, error]) iter.Seq2[Task, error] {
	return b.PlanChanges(name.Bucket, func(yield func(Change, error) bool) {
		plannedKeys := b.newTable()
		planKey := func(key string) bool {
			if len(plannedKeys.Get(key)) > 0 {
				return true
			}
			plannedKeys.Set(key, []byte{1})
			change := Change{Path: client.Name{Bucket: name.Bucket, Key: key}.String()}
			change.BulkChange = client.BulkChange{Action: client.ActionUndelete, Key: key, AsOf: asOf, Overwrite: true, IsDryRun: b.options.IsDryRun}
			return yield(change, nil)
		}
		for _, records := range []iter.Seq2[client.Version, error]{versions, history} {
			for record, err := range records {
				if err != nil {
					yield(Change{}, err)
					return
				}
				if record.WasCurrentAt(asOf) && !planKey(record.Key) {
					return
				}
			}
		}
		changedKeys, err := b.listChangedKeys(ctx, name, prefix, asOf)
		if err == nil {
			for key := range changedKeys {
				if !planKey(key) {
					return
				}
			}
			err = b.checkTables()
		}
		if err != nil {
			yield(Change{}, err)
		}
	})
}

// listChangedKeys returns the keys that the change feed shows to have had other content at asOf than now. Unlike versions, the feed
// outlasts a purge and a short retention.
func (b *Batch) listChangedKeys(ctx context.Context, name, prefix client.Name, asOf time.Time) (iter.Seq[string], error) {
	// A row has the SHA-256 at asOf, a space, and the latest one. Either is empty for an absent key.
	hashes := b.newTable()
	getHash := func(version *client.ChangedVersion) string {
		if version == nil {
			return ""
		}
		return version.SHA256
	}
	feed := name
	page, err := b.archive.ListChanges(ctx, feed, "")
	if errors.Is(err, client.ErrDenied) {
		feed = prefix // The name may be the credential's prefix, which it can list only with its slash.
		page, err = b.archive.ListChanges(ctx, feed, "")
	}
	for ; err == nil; page, err = b.archive.ListChanges(ctx, feed, page.Cursor) {
		for _, change := range page.Changes {
			if change.Time.After(asOf) && (change.Key == name.Key || strings.HasPrefix(change.Key, prefix.Key)) {
				earlier, _, isKnown := strings.Cut(string(hashes.Get(change.Key)), " ")
				if !isKnown {
					earlier = getHash(change.Old)
				}
				hashes.Set(change.Key, []byte(earlier+" "+getHash(change.New)))
			}
		}
		if !page.HasMore {
			break
		}
	}
	return func(yield func(string) bool) {
		for key, row := range hashes.Scan("") {
			if earlier, latest, _ := strings.Cut(string(row), " "); earlier != "" && earlier != latest && !yield(key) {
				return
			}
		}
	}, err
}
