package operator

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// ProblemDanglingName is the problem of an object whose file is not in the catalog.
	ProblemDanglingName = "dangling_name"
	namePageSize        = 1000
	// A round of CheckObjects lists about namesPerRound names, and at least minNamesPerShard of each shard.
	namesPerRound, minNamesPerShard = 16 * namePageSize, 64
)

// ObjectCheckOptions configures CheckObjects, which ignores After.
type ObjectCheckOptions struct {
	CheckOptions
	// Prefix is BUCKET or BUCKET/KEY_PREFIX. Empty selects every bucket.
	Prefix string
	// AfterName, unless it is empty, is the BUCKET/KEY up to which the objects are left out.
	AfterName string
	// OnObject, if not nil, receives every checked object, in the order of the names and one call at a time. Its error ends the run.
	OnObject func(ObjectResult) error
}

// objectCheck is one run of CheckObjects.
type objectCheck struct {
	*Session
	ObjectCheckOptions
	shardCount  uint32
	concurrency int
	listedCount atomic.Int64
	report      *CheckReport
}

// listedObject is a row of a shard's table of objects.
type listedObject struct {
	shard      uint32
	key, value []byte
}

// checkedObject has a nil finding for an object without a file.
type checkedObject struct {
	key     []byte
	object  *wire.ObjectRecord
	finding *wire.Finding
}

func makeObjectKey(name string) []byte {
	if name == "" {
		return wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS)
	}
	bucket, key, _ := strings.Cut(name, "/")
	return wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, bucket, key)
}

// CheckObjects classifies the files of the objects with a prefix. A file counts once for each of its names. A prefix
// that matches nothing is an error, so that a misspelled one cannot pass.
func (s *Session) CheckObjects(ctx context.Context, options ObjectCheckOptions) (*CheckReport, error) {
	directory, err := s.GetNewestDirectory(ctx)
	if err != nil {
		return nil, err
	}
	c := &objectCheck{
		Session: s, ObjectCheckOptions: options, shardCount: directory.Settings.ShardCount, concurrency: chooseScanConcurrency(directory), report: newCheckReport(),
	}
	defer syncutil.StartPeriodic(progressInterval, func() { s.logger.Info("checking", "listed_names", c.listedCount.Load()) })()
	start := makeObjectKey(options.Prefix)
	if after := append(makeObjectKey(options.AfterName), 0); bytes.Compare(after, start) > 0 {
		start = after
	}
	for start != nil {
		var listed []listedObject
		if listed, start, err = c.listObjects(ctx, start); err == nil {
			err = c.checkObjects(ctx, listed)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := s.checkRecovery(ctx, directory, c.report); err != nil {
		return nil, err
	}
	if options.Prefix != "" && options.AfterName == "" && c.listedCount.Load() == 0 && c.report.RecoveringShards == 0 {
		return nil, link.Errorf(link.CodeNotFound, "no object has the prefix %q", options.Prefix)
	}
	return c.report, nil
}

// listObjects returns the sample of the next names of all shards, in order. next is the start of the following call, or nil at the end.
func (c *objectCheck) listObjects(ctx context.Context, start []byte) (listed []listedObject, next []byte, err error) {
	pages, limit := make([]*wire.ScanNamesResponse, c.shardCount), min(max(namesPerRound/c.shardCount, minNamesPerShard), namePageSize)
	if err := visitConcurrently(ctx, c.shardCount, c.concurrency, func(ctx context.Context, shard uint32) (err error) {
		request := &wire.ScanNamesRequest{Shard: shard, Prefix: makeObjectKey(c.Prefix), Start: start, Limit: limit}
		if pages[shard], err = wire.ScanNames.Call(ctx, c.getShardLeader(shard), request); err != nil {
			return fmt.Errorf("list the names of shard %d: %w", shard, err)
		}
		return nil
	}); err != nil {
		return nil, nil, err
	}
	// A truncated page says nothing about the names after its last.
	for _, page := range pages {
		if page.IsTruncated {
			if end := slices.Concat(page.Keys[len(page.Keys)-1], []byte{0}); next == nil || bytes.Compare(end, next) < 0 {
				next = end
			}
		}
	}
	for shard, page := range pages {
		for index, key := range page.Keys {
			if next != nil && bytes.Compare(key, next) >= 0 {
				break
			}
			if c.listedCount.Add(1); c.SampleFraction == 0 || rand.Float64() < c.SampleFraction {
				listed = append(listed, listedObject{uint32(shard), key, page.Values[index]})
			}
		}
	}
	slices.SortFunc(listed, func(first, second listedObject) int { return bytes.Compare(first.key, second.key) })
	return listed, next, nil
}

// checkObjects checks pages of listed concurrently, and adds each to the report after its predecessor.
func (c *objectCheck) checkObjects(ctx context.Context, listed []listedObject) error {
	pages := slices.Collect(slices.Chunk(listed, namePageSize))
	turns := make([]chan struct{}, len(pages)+1)
	for index := range turns {
		turns[index] = make(chan struct{})
	}
	close(turns[0])
	return visitConcurrently(ctx, uint32(len(pages)), c.concurrency, func(ctx context.Context, index uint32) error {
		checked, err := c.checkPage(ctx, pages[index])
		if err != nil {
			return err
		}
		select {
		case <-turns[index]:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, entry := range checked {
			if err := c.addObject(entry.key, entry.object, entry.finding); err != nil {
				return err
			}
		}
		close(turns[index+1])
		return nil
	})
}

// checkPage omits the objects that were changed during their check.
func (c *objectCheck) checkPage(ctx context.Context, page []listedObject) (checked []checkedObject, err error) {
	objects, fileIDsByShard := make([]*wire.ObjectRecord, len(page)), map[uint32][][]byte{}
	for index, listed := range page {
		objects[index] = &wire.ObjectRecord{}
		if err := proto.Unmarshal(listed.value, objects[index]); err != nil {
			return nil, err
		}
		if len(objects[index].FileId) == 0 {
			continue
		}
		fileID, err := crypt.ParseFileID(objects[index].FileId)
		if err != nil {
			return nil, err
		}
		shard := wire.GetFileShard(fileID, c.shardCount)
		fileIDsByShard[shard] = append(fileIDsByShard[shard], fileID[:])
	}
	findings, err := c.fetchFindings(ctx, fileIDsByShard)
	for index, object := range objects {
		if err != nil {
			break
		}
		finding, hasChanged := findings[string(object.FileId)], false
		if finding == nil && len(object.FileId) > 0 {
			hasChanged, err = c.hasNameChanged(ctx, page[index].shard, page[index].key, object.Reference)
		}
		if err == nil && !hasChanged {
			checked = append(checked, checkedObject{page[index].key, object, finding})
		}
	}
	return checked, err
}

// fetchFindings returns the findings by file ID.
func (c *objectCheck) fetchFindings(ctx context.Context, fileIDsByShard map[uint32][][]byte) (map[string]*wire.Finding, error) {
	var mutex sync.Mutex
	findings := map[string]*wire.Finding{}
	calls, ctx := errgroup.WithContext(ctx)
	for shard, fileIDs := range fileIDsByShard {
		calls.Go(func() error {
			response, err := wire.CheckFiles.Call(ctx, c.getCheckCaller(shard, c.Verify), &wire.CheckFilesRequest{Shard: shard, FileIds: fileIDs, Verify: c.Verify})
			if err != nil {
				return fmt.Errorf("check the files of shard %d: %w", shard, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, finding := range response.Findings {
				findings[string(finding.File.FileId)] = finding
			}
			return nil
		})
	}
	return findings, calls.Wait()
}

// addObject takes a nil finding for an object without a file.
func (c *objectCheck) addObject(key []byte, object *wire.ObjectRecord, finding *wire.Finding) error {
	result := ObjectResult{
		Name: describeName(key), SHA256: hex.EncodeToString(object.Sha256), Size: object.Size, Problems: finding.GetProblems(),
		GoodCopies: int(finding.GetGoodCopyCount()), BadCopies: int(finding.GetBadCopyCount()), AbsentCopies: len(finding.GetAbsentCopies()),
	}
	c.report.FileCount++
	for _, problem := range result.Problems {
		c.report.ProblemCounts[problem]++
	}
	if len(result.Problems) > 0 && len(c.report.Findings) < c.Limit {
		listed := convertFinding(finding)
		listed.Names = []string{result.Name}
		c.report.Findings = append(c.report.Findings, listed)
	}
	if finding == nil && len(object.FileId) > 0 {
		result.Problems = []string{ProblemDanglingName}
		addDanglingName(&c.report.NameReport, key)
	}
	if c.OnObject == nil {
		return nil
	}
	return c.OnObject(result)
}
