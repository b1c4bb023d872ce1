package bigcatalog

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFillWritesConsistentShards(t *testing.T) {
	settings := wire.NewDefaultSettings()
	settings.ShardCount, settings.ReplicaCount = 3, 1
	options := FillOptions{
		Size:     Size{RecordCount: 3003, VolumeCount: 21, PeerCount: 20},
		Cluster:  &identity.ClusterFile{Key: crypt.NewKey(), CoordinatorAddresses: []string{"127.0.0.1:1"}},
		HasNames: true, UploadEnd: time.Now(), Settings: settings, DataDirectory: t.TempDir(), Address: "127.0.0.1:1", Logger: slog.New(slog.DiscardHandler),
	}
	if report, err := Fill(t.Context(), options); err != nil || report.RecordCount != 3003 {
		t.Fatalf("report %+v, error %v", report, err)
	}
	if _, err := Fill(t.Context(), options); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("a second fill returned %v; expected a refusal", err)
	}
	db, err := pebble.Open(filepath.Join(options.DataDirectory, "groups", "group-3"), &pebble.Options{ReadOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	shard := catalog.NewShard()
	if err := shard.Load(db); err != nil {
		t.Fatal(err)
	}
	layout := newShardLayout(options.Size, generateFiles(options.Cluster.Key, nil, 3003, 3), &wire.Directory{Epoch: shard.GetMeta().Epoch, Settings: settings}, 2)
	var previousID []byte
	bytesByVolume := map[uint64]int64{}
	for index := range layout.FileCount {
		file, _ := layout.getFile(index)
		if bytes.Compare(previousID, file.FileId) >= 0 || wire.GetFileShard(crypt.FileID(file.FileId), 3) != 2 {
			t.Fatalf("file ID %x at index %d is out of order or in another shard", file.FileId, index)
		}
		previousID = file.FileId
		record, err := catalog.ReadFile(db, file.FileId)
		if err != nil {
			t.Fatal(err)
		}
		entry, err := catalog.ReadManifestEntry(db, record.VolumeId, record.Generation)
		if err != nil || !proto.Equal(entry, file) || !shard.GetVolume(record.VolumeId).Live.Contains(record.Generation) {
			t.Fatalf("record %v has manifest entry %v, error %v; expected the live file %v", record, entry, err, file)
		}
		bytesByVolume[record.VolumeId] += record.SealedSize
	}
	checkNames(t, db, options.Cluster.Key)
	for volumeID, expected := range bytesByVolume {
		if volume := shard.GetVolume(volumeID); volume.LiveBytes != expected || volume.CountUnexpired() != 8 || len(bytesByVolume) != 7 {
			t.Errorf("volume %+v of %d; expected %d bytes on 8 holders, and 7 volumes", volume, len(bytesByVolume), expected)
		}
	}
}

// checkNames looks up the first names of shard 2 of 3 in its indexes.
func checkNames(t *testing.T, db *pebble.DB, key crypt.Key) {
	page, err := catalog.ScanNames(db, &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS), Limit: 500})
	if err != nil || len(page.Keys) != 500 {
		t.Fatalf("the shard has %d names, error %v; expected a full page", len(page.Keys), err)
	}
	for index, value := range page.Values {
		name, object := wire.ParseRecordKey(page.Keys[index]), &wire.ObjectRecord{}
		testutil.RequireNoError(t, proto.Unmarshal(value, object))
		fileID := key.ComputeFileID([32]byte(object.Sha256))
		indexed, err := catalog.ListFileNames(db, fileID[:], 2)
		if err != nil || len(indexed) != 1 || !proto.Equal(indexed[0], name) || wire.GetNameShard(name.Bucket, name.Key, 3) != 2 {
			t.Fatalf("the file of {%v} has the names %v, error %v; expected that name, in shard 2", name, indexed, err)
		}
		missing, err := catalog.FindMissingReferences(db, []*wire.FileReference{{FileId: object.FileId, Reference: object.Reference}})
		if err != nil || (len(missing) == 0) != (wire.GetFileShard(fileID, 3) == 2) {
			t.Fatalf("the reference of {%v} is missing: %v, error %v; expected it only in its file's shard", name, missing, err)
		}
	}
}
