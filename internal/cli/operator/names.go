package operator

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	namePageSize = 1000
	// maxListedNames bounds NameReport.FirstDanglingNames.
	maxListedNames = 1000
	// maxFindingNames bounds Finding.Names.
	maxFindingNames = 100
)

// nameCheck is one run of CheckNames.
type nameCheck struct {
	*Session
	shardCount   uint32
	shouldRepair bool
	report       NameReport
	// findings is keyed by hexadecimal file ID.
	findings map[string]*Finding
}

// CheckNames looks up the reference of every object, retained version and uploaded part. With shouldRepair, it adds the missing ones.
// It sets the Names of findings.
func (s *Session) CheckNames(ctx context.Context, shouldRepair bool, findings []Finding) (NameReport, error) {
	directory, err := s.GetDirectory(ctx)
	if err != nil {
		return NameReport{}, err
	}
	check := &nameCheck{Session: s, shardCount: directory.Settings.ShardCount, shouldRepair: shouldRepair, findings: map[string]*Finding{}}
	for index := range findings {
		check.findings[findings[index].FileID] = &findings[index]
	}
	for shard := range check.shardCount {
		for _, table := range []wire.NameTable{wire.NameTable_NAME_TABLE_OBJECTS, wire.NameTable_NAME_TABLE_VERSIONS, wire.NameTable_NAME_TABLE_PARTS} {
			err := s.scanNames(ctx, shard, wire.MakeNameKey(table), func(page *wire.ScanNamesResponse) error { return check.checkPage(ctx, shard, page) })
			if err != nil {
				return NameReport{}, err
			}
		}
	}
	return check.report, nil
}

// scanNames visits each page of a shard's keys that start with prefix.
func (s *Session) scanNames(ctx context.Context, shard uint32, prefix []byte, visit func(*wire.ScanNamesResponse) error) error {
	for request := (&wire.ScanNamesRequest{Shard: shard, Prefix: prefix, Limit: namePageSize}); ; {
		page, err := wire.ScanNames.Call(ctx, s.getShardLeader(shard), request)
		if err == nil {
			err = visit(page)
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

// hasNameChanged reports whether a client has replaced or deleted a name since it was listed with value.
func (s *Session) hasNameChanged(ctx context.Context, shard uint32, key, value []byte) (bool, error) {
	current, err := wire.GetNames.Call(ctx, s.getShardLeader(shard), &wire.GetNamesRequest{Shard: shard, Keys: [][]byte{key}})
	return err == nil && !bytes.Equal(current.Values[0], value), err
}

func (c *nameCheck) checkPage(ctx context.Context, nameShard uint32, page *wire.ScanNamesResponse) error {
	requests, nameIndexes := map[uint32]*wire.CheckReferencesRequest{}, map[uint32][]int{}
	for index, value := range page.Values {
		object := &wire.ObjectRecord{}
		if err := proto.Unmarshal(value, object); err != nil {
			return err
		}
		if len(object.FileId) == 0 {
			continue
		}
		fileID, err := crypt.ParseFileID(object.FileId)
		if err != nil {
			return err
		}
		if finding := c.findings[fileID.String()]; finding != nil && len(finding.Names) < maxFindingNames {
			finding.Names = append(finding.Names, describeName(page.Keys[index]))
		}
		shard := wire.GetFileShard(fileID, c.shardCount)
		if requests[shard] == nil {
			requests[shard] = &wire.CheckReferencesRequest{Shard: shard}
		}
		requests[shard].References = append(requests[shard].References, &wire.FileReference{FileId: object.FileId, Reference: object.Reference})
		nameIndexes[shard] = append(nameIndexes[shard], index)
	}
	for shard, request := range requests {
		response, err := wire.CheckReferences.Call(ctx, c.getShardLeader(shard), request)
		if err != nil {
			return err
		}
		for _, missing := range response.Missing {
			index := nameIndexes[shard][missing.Index]
			hasChanged, err := c.hasNameChanged(ctx, nameShard, page.Keys[index], page.Values[index])
			switch {
			case err != nil || hasChanged:
			case !missing.HasFile && page.Keys[index][0] == byte(wire.NameTable_NAME_TABLE_PARTS):
				// A completion after the backup deleted it. No object lacks it, and the sweep aborts its upload.
				c.logger.Warn("a multipart upload lacks a part, and cannot be completed unless that is sent again", "part", describeName(page.Keys[index]))
			case !missing.HasFile:
				addDanglingName(&c.report, page.Keys[index])
			default:
				err = c.addUnreferencedName(ctx, shard, request.References[missing.Index])
			}
			if err != nil {
				return err
			}
		}
	}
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
	c.report.UnreferencedNames++
	if !c.shouldRepair {
		return nil
	}
	command := &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: reference}}
	_, err := wire.ApplyName.Call(ctx, c.getShardLeader(fileShard), &wire.ApplyNameRequest{Shard: fileShard, Command: command})
	return err
}
