package names

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestListingWithDelimiterReadsFewRowsOfManyShards(t *testing.T) {
	const shardCount, entryCount = 84, 30_000
	for suffix, maxRowCount := range map[string]int64{".jpg": 3 * MaxListEntries, "/": (shardCount + 1) * (MaxListEntries + 1)} {
		// A file is in one shard, and a directory in all.
		var keys [shardCount][]string
		for index := range entryCount {
			key := fmt.Sprintf("%05d%s", index, suffix)
			for shard := range uint32(shardCount) {
				if suffix == "/" && index <= MaxListEntries || shard == wire.GetNameShard(testBucket, key, shardCount) {
					keys[shard] = append(keys[shard], string(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, testBucket, key)))
				}
			}
		}
		var rowCount, callCount atomic.Int64
		leader, store := link.NewMux(), &Store{}
		wire.ScanNames.Handle(leader, func(_ context.Context, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
			first, _ := slices.BinarySearch(keys[request.Shard], string(request.Start))
			rest := keys[request.Shard][first:]
			page := &wire.ScanNamesResponse{IsTruncated: len(rest) > int(request.Limit)}
			for _, key := range rest[:min(len(rest), int(request.Limit))] {
				page.Keys, page.Values = append(page.Keys, []byte(key)), append(page.Values, nil)
			}
			rowCount.Add(int64(len(page.Keys)))
			callCount.Add(1)
			return page, nil
		})
		var shards []*shard
		for index := range uint32(shardCount) {
			shards = append(shards, &shard{index: index, leader: leader})
		}
		store.shards.Store(&shards)
		page, err := store.listTable(t.Context(), wire.NameTable_NAME_TABLE_OBJECTS, testBucket, ListOptions{Delimiter: "/", Limit: MaxListEntries}, "", attachObject)
		testutil.RequireNoError(t, err)
		if len(page.Entries) != MaxListEntries || !page.IsTruncated || !strings.HasPrefix(page.Entries[MaxListEntries-1].Key, "00999") {
			t.Fatalf("the page of entries like 00000%s has %d, and is truncated: %t; expected the first %d", suffix, len(page.Entries), page.IsTruncated, MaxListEntries)
		}
		if rowCount.Load() > maxRowCount || callCount.Load() > 2*shardCount {
			t.Errorf("entries like 00000%s took %d rows in %d calls; expected at most %d in %d", suffix, rowCount.Load(), callCount.Load(), maxRowCount, 2*shardCount)
		}
	}
}
