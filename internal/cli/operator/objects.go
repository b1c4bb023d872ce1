package operator

import (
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
)

// ObjectCheckOptions configures CheckObjects, which ignores After.
type ObjectCheckOptions struct {
	CheckOptions
	// Prefix is BUCKET or BUCKET/KEY_PREFIX. Empty selects every bucket.
	Prefix string
	// OnObject, if not nil, receives every checked object, one call at a time. Its error ends the run.
	OnObject func(ObjectResult) error
}

// objectCheck is one run of CheckObjects.
type objectCheck struct {
	*Session
	ObjectCheckOptions
	shardCount  uint32
	listedCount atomic.Int64
	// mutex guards report, and serializes OnObject.
	mutex  sync.Mutex
	report *CheckReport
}

// CheckObjects classifies the files of the objects with a prefix. A file counts once for each of its names. A prefix
// that matches nothing is an error, so that a misspelled one cannot pass.
func (s *Session) CheckObjects(ctx context.Context, options ObjectCheckOptions) (*CheckReport, error) {
	directory, err := s.GetNewestDirectory(ctx)
	if err != nil {
		return nil, err
	}
	prefix := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS)
	if options.Prefix != "" {
		bucket, key, _ := strings.Cut(options.Prefix, "/")
		prefix = wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, bucket, key)
	}
	c := &objectCheck{Session: s, ObjectCheckOptions: options, shardCount: directory.Settings.ShardCount, report: newCheckReport()}
	defer syncutil.StartPeriodic(progressInterval, func() { s.logger.Info("checking", "listed_names", c.listedCount.Load()) })()
	err = visitConcurrently(ctx, c.shardCount, chooseScanConcurrency(directory), func(ctx context.Context, shard uint32) error { return c.checkShard(ctx, shard, prefix) })
	if err != nil {
		return nil, err
	}
	if err := s.checkRecovery(ctx, directory, c.report); err != nil {
		return nil, err
	}
	if options.Prefix != "" && c.listedCount.Load() == 0 && c.report.RecoveringShards == 0 {
		return nil, link.Errorf(link.CodeNotFound, "no object has the prefix %q", options.Prefix)
	}
	return c.report, nil
}

// checkShard checks each page of a shard's keys that start with prefix.
func (c *objectCheck) checkShard(ctx context.Context, shard uint32, prefix []byte) error {
	for request := (&wire.ScanNamesRequest{Shard: shard, Prefix: prefix, Limit: namePageSize}); ; {
		page, err := wire.ScanNames.Call(ctx, c.getShardLeader(shard), request)
		if err == nil {
			err = c.checkPage(ctx, shard, page)
		}
		if err != nil {
			return fmt.Errorf("check the names of shard %d: %w", shard, err)
		}
		if !page.IsTruncated {
			return nil
		}
		request.Start = slices.Concat(page.Keys[len(page.Keys)-1], []byte{0})
	}
}

func (c *objectCheck) checkPage(ctx context.Context, nameShard uint32, page *wire.ScanNamesResponse) error {
	c.listedCount.Add(int64(len(page.Keys)))
	// objects has nil for a name outside the sample.
	objects, fileIDsByShard := make([]*wire.ObjectRecord, len(page.Values)), map[uint32][][]byte{}
	for index, value := range page.Values {
		if c.SampleFraction > 0 && rand.Float64() >= c.SampleFraction {
			continue
		}
		objects[index] = &wire.ObjectRecord{}
		if err := proto.Unmarshal(value, objects[index]); err != nil {
			return err
		}
		if len(objects[index].FileId) == 0 {
			continue
		}
		fileID, err := crypt.ParseFileID(objects[index].FileId)
		if err != nil {
			return err
		}
		shard := wire.GetFileShard(fileID, c.shardCount)
		fileIDsByShard[shard] = append(fileIDsByShard[shard], fileID[:])
	}
	findings, err := c.fetchFindings(ctx, fileIDsByShard)
	for index, object := range objects {
		if object == nil || err != nil {
			continue
		}
		finding, hasChanged := findings[string(object.FileId)], false
		if finding == nil && len(object.FileId) > 0 {
			hasChanged, err = c.hasNameChanged(ctx, nameShard, page.Keys[index], object.Reference)
		}
		if err == nil && !hasChanged {
			err = c.addObject(page.Keys[index], object, finding)
		}
	}
	return err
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
