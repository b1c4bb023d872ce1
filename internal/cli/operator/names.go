package operator

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxListedNames bounds NameReport.FirstDanglingNames.
	maxListedNames = 1000
	// maxFindingNames bounds Finding.Names.
	maxFindingNames = 100
)

// nameCheck is one run of CheckNames.
type nameCheck struct {
	*Session
	directory *wire.Directory
	// shouldRepair adds the missing references.
	shouldRepair bool
	// resolveDanglingName, if not nil, gets each name without a file. One that it has removed is not reported.
	resolveDanglingName func(ctx context.Context, nameShard uint32, key []byte, entry *wire.FileReference) (isRemoved bool, err error)
	// scannedCount counts the names of the current scan.
	scannedCount atomic.Int64

	mutex  sync.Mutex
	report NameReport
}

// CheckNames finds the objects, retained versions and uploaded parts whose reference is missing. It sets the Names of findings.
func (s *Session) CheckNames(ctx context.Context, findings []Finding) (NameReport, error) {
	return (&nameCheck{Session: s}).run(ctx, findings)
}

func (c *nameCheck) run(ctx context.Context, findings []Finding) (_ NameReport, err error) {
	if c.directory, err = c.GetDirectory(ctx); err != nil {
		return NameReport{}, err
	}
	classes, err := c.findDifferingClasses(ctx, findings)
	if err == nil && !classes.IsEmpty() {
		err = c.scanReferences(ctx, "looking up references", &wire.ScanReferencesRequest{SelectedClasses: []byte(classes)}, c.checkPage)
	}
	slices.Sort(c.report.FirstDanglingNames)
	return c.report, err
}

// findDifferingClasses returns the classes in which the names and the files do not have the same references. Changes during
// the scan can only add classes. It also sets the Names of findings.
func (c *nameCheck) findDifferingClasses(ctx context.Context, findings []Finding) (seqset.Set, error) {
	request, findingsByFile, sums := &wire.ScanReferencesRequest{Seed: rand.Uint64() | 1}, map[string]*Finding{}, map[uint32]uint64{}
	for index := range findings {
		fileID, err := hex.DecodeString(findings[index].FileID)
		if err != nil {
			return "", err
		}
		findingsByFile[string(fileID)], request.SelectedFilePrefixes = &findings[index], append(request.SelectedFilePrefixes, binary.BigEndian.Uint64(fileID))
	}
	err := c.scanReferences(ctx, "comparing names with files", request, func(_ context.Context, _ uint32, page *wire.ScanReferencesResponse) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for index, class := range page.Classes {
			sums[class] += page.Sums[index]
		}
		for index, entry := range page.References {
			if finding := findingsByFile[string(entry.FileId)]; finding != nil && len(finding.Names) < maxFindingNames {
				finding.Names = append(finding.Names, describeName(page.Keys[index]))
			}
		}
		return nil
	})
	for _, finding := range findings {
		slices.Sort(finding.Names)
	}
	var classes []uint64
	for class, sum := range sums {
		if sum != 0 {
			classes = append(classes, uint64(class))
		}
	}
	return seqset.Of(classes...), err
}

// scanReferences passes every page of every shard to visit, concurrently. It logs its progress with message.
func (c *nameCheck) scanReferences(ctx context.Context, message string, template *wire.ScanReferencesRequest,
	visit func(ctx context.Context, shard uint32, page *wire.ScanReferencesResponse) error,
) error {
	c.scannedCount.Store(0)
	defer syncutil.StartPeriodic(progressInterval, func() { c.logger.Info(message, "scanned_names", c.scannedCount.Load()) })()
	return visitConcurrently(ctx, c.directory.Settings.ShardCount, chooseScanConcurrency(c.directory), func(ctx context.Context, shard uint32) error {
		request := proto.CloneOf(template)
		for request.Shard = shard; ; {
			page, err := wire.ScanReferences.Call(ctx, link.WithBackground(c.getShardLeader(shard)), request)
			if err == nil {
				err = visit(ctx, shard, page)
			}
			if err != nil {
				return fmt.Errorf("check the names of shard %d: %w", shard, err)
			}
			if c.scannedCount.Add(page.NameCount); len(page.NextStart) == 0 {
				return nil
			}
			request.Start = page.NextStart
		}
	})
}

// hasNameChanged reports whether a client has replaced or deleted a name since it was listed with reference.
func (s *Session) hasNameChanged(ctx context.Context, shard uint32, key, reference []byte) (bool, error) {
	response, err := wire.GetNames.Call(ctx, s.getShardLeader(shard), &wire.GetNamesRequest{Shard: shard, Keys: [][]byte{key}})
	current := &wire.ObjectRecord{}
	if err == nil {
		err = proto.Unmarshal(response.Values[0], current)
	}
	return err == nil && !bytes.Equal(current.Reference, reference), err
}

// checkPage looks up the references of a page's names.
func (c *nameCheck) checkPage(ctx context.Context, nameShard uint32, page *wire.ScanReferencesResponse) error {
	requests, nameIndexes := map[uint32]*wire.CheckReferencesRequest{}, map[uint32][]int{}
	for index, entry := range page.References {
		shard := wire.GetFileShard(crypt.FileID(entry.FileId), c.directory.Settings.ShardCount)
		if requests[shard] == nil {
			requests[shard] = &wire.CheckReferencesRequest{Shard: shard}
		}
		requests[shard].References, nameIndexes[shard] = append(requests[shard].References, entry), append(nameIndexes[shard], index)
	}
	for shard, request := range requests {
		response, err := wire.CheckReferences.Call(ctx, c.getShardLeader(shard), request)
		if err != nil {
			return err
		}
		for _, missing := range response.Missing {
			key, entry := page.Keys[nameIndexes[shard][missing.Index]], request.References[missing.Index]
			hasChanged, err := c.hasNameChanged(ctx, nameShard, key, entry.Reference)
			switch {
			case err != nil || hasChanged:
			case !missing.HasFile && key[0] == byte(wire.NameTable_NAME_TABLE_PARTS):
				// A completion after the backup deleted it. No object lacks it, and the sweep aborts its upload.
				c.logger.Warn("a multipart upload lacks a part, and cannot be completed unless that is sent again", "part", describeName(key))
			case !missing.HasFile:
				err = c.handleDanglingName(ctx, nameShard, shard, key, entry)
			default:
				err = c.addUnreferencedName(ctx, shard, entry)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *nameCheck) handleDanglingName(ctx context.Context, nameShard, fileShard uint32, key []byte, entry *wire.FileReference) error {
	if c.resolveDanglingName != nil {
		if isRemoved, err := c.resolveDanglingName(ctx, nameShard, key, entry); isRemoved || err != nil {
			return err
		}
	}
	if c.shouldRepair && c.directory.CatalogVersion >= wire.CatalogVersion5 {
		command := &wire.NameCommand{Command: &wire.NameCommand_AddDanglingReference{AddDanglingReference: entry}}
		if _, err := wire.ApplyName.Call(ctx, c.getShardLeader(fileShard), &wire.ApplyNameRequest{Shard: fileShard, Command: command}); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addDanglingName(&c.report, key)
	return nil
}

func addDanglingName(r *NameReport, key []byte) {
	if r.DanglingNames++; r.DanglingNames <= maxListedNames {
		r.FirstDanglingNames = append(r.FirstDanglingNames, describeName(key))
	}
}

// describeName formats a key of the table of objects, versions or parts.
func describeName(key []byte) string {
	if key[0] == byte(wire.NameTable_NAME_TABLE_PARTS) {
		uploadID, _, _ := strings.Cut(string(key[1:len(key)-2]), "\x00")
		return "a part of upload " + uploadID
	}
	name, _, isVersion := strings.Cut(strings.Replace(string(key[1:]), "\x00", "/", 1), "\x00")
	if isVersion {
		return fmt.Sprintf("retained version %s of %s", wire.FormatVersionID(wire.GetVersionID(key)), name)
	}
	return name
}

func (c *nameCheck) addUnreferencedName(ctx context.Context, fileShard uint32, reference *wire.FileReference) error {
	c.mutex.Lock()
	c.report.UnreferencedNames++
	c.mutex.Unlock()
	if !c.shouldRepair {
		return nil
	}
	command := &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: reference}}
	_, err := wire.ApplyName.Call(ctx, c.getShardLeader(fileShard), &wire.ApplyNameRequest{Shard: fileShard, Command: command})
	return err
}
