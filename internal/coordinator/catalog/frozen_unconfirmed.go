package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// splitGenerations returns one record for each generation in an unconfirmed file's stored record, which it modifies.
func splitGenerations(stored *wire.RecoverVolumeRequest) []*wire.RecoverVolumeRequest {
	records := append([]*wire.RecoverVolumeRequest{stored}, stored.OtherGenerations...)
	stored.OtherGenerations = nil
	return records
}

func (t *shardTransaction) readUnconfirmedGenerations(fileID []byte) []*wire.RecoverVolumeRequest {
	if stored := (&wire.RecoverVolumeRequest{}); t.read(makeIDKey(prefixUnrecorded, fileID), stored) {
		return splitGenerations(stored)
	}
	return nil
}

func (t *shardTransaction) canUploadRecover(record *wire.RecoverVolumeRequest) bool {
	return wire.GetVolumeShard(record.VolumeId) == t.meta.Shard && !record.IsDisputed
}

// writeUnconfirmedGenerations stores records. An upload reads only the first, so that is one that it can recover, if any is.
func (t *shardTransaction) writeUnconfirmedGenerations(fileID []byte, records []*wire.RecoverVolumeRequest) {
	if len(records) == 0 {
		t.forgetUnconfirmedCopy(fileID)
		return
	}
	if index := slices.IndexFunc(records, t.canUploadRecover); index > 0 {
		records[0], records[index] = records[index], records[0]
	}
	records[0].OtherGenerations = records[1:]
	t.write(makeIDKey(prefixUnrecorded, fileID), records[0])
}

// mergeUnconfirmedCopies returns record and the other generations of earlierRecords. It adds the earlier holders of
// record's own generation to record, because they may be offline now.
func mergeUnconfirmedCopies(record *wire.RecoverVolumeRequest, earlierRecords []*wire.RecoverVolumeRequest) []*wire.RecoverVolumeRequest {
	records, generation := []*wire.RecoverVolumeRequest{record}, record.Files[0].Generation
	for _, earlier := range earlierRecords {
		if earlier.VolumeId != record.VolumeId || earlier.Files[0].Generation != generation {
			records = append(records, earlier)
			continue
		}
		for _, copies := range earlier.Copies {
			if !slices.ContainsFunc(record.Copies, func(listed *wire.PeerCopies) bool { return listed.PeerId == copies.PeerId }) {
				record.Copies = append(record.Copies, copies)
			}
		}
		for markedGeneration, mark := range earlier.Marks {
			addRecordedMark(record, markedGeneration, mark.GetAcknowledged())
		}
	}
	return records
}

func addRecordedMark(record *wire.RecoverVolumeRequest, generation, acknowledgement uint64) {
	if acknowledgement <= record.Marks[generation].GetAcknowledged() {
		return
	}
	if record.Marks == nil {
		record.Marks = map[uint64]*wire.MarkSummary{}
	}
	record.Marks[generation] = &wire.MarkSummary{Acknowledged: acknowledgement}
}

// getDerivedAcknowledgement returns the latest recorded mark of an earlier generation for which entry's unconfirmed copies are
// the only known ones, and that no delete in listedMarks follows. A generation that is on record keeps the file by itself.
func (t *shardTransaction) getDerivedAcknowledgement(volumeID uint64, entry *wire.FileEntry, listedMarks map[uint64]*wire.MarkSummary) (acknowledgement uint64) {
	records := t.readUnconfirmedGenerations(entry.FileId)
	findRecord := func(generation uint64) int {
		return slices.IndexFunc(records, func(record *wire.RecoverVolumeRequest) bool {
			return record.VolumeId == volumeID && record.Files[0].Generation == generation
		})
	}
	index := findRecord(entry.Generation)
	if index < 0 {
		return 0
	}
	file := t.readFile(entry.FileId)
	for source, mark := range records[index].Marks {
		isOnRecord := findRecord(source) >= 0 || file.State == catalogpb.FileRecord_STATE_COMMITTED && file.Acknowledgement >= mark.GetAcknowledged()
		if !isOnRecord && listedMarks[source].GetDeleted() < mark.GetAcknowledged() {
			acknowledgement = max(acknowledgement, mark.GetAcknowledged())
		}
	}
	return acknowledgement
}

// forgetCoveredCopies follows the decision of a generation, which covers no other volume and no later generation. Nor does it
// cover an earlier one whose mark is from after its upload, unless its delete follows that mark, as acknowledgement shows.
func (t *shardTransaction) forgetCoveredCopies(volumeID uint64, decided *wire.FileEntry, acknowledgement uint64) {
	isCovered := func(generation, mark uint64) bool {
		isMarkedLater := mark >= decided.Generation && mark > acknowledgement
		return generation == decided.Generation || generation < decided.Generation && !isMarkedLater
	}
	records := slices.DeleteFunc(t.readUnconfirmedGenerations(decided.FileId), func(record *wire.RecoverVolumeRequest) bool {
		entry := record.Files[0]
		mark := max(record.Marks[entry.Generation].GetAcknowledged(), t.getDerivedAcknowledgement(volumeID, entry, nil))
		return record.VolumeId == volumeID && isCovered(entry.Generation, mark)
	})
	for _, record := range records {
		maps.DeleteFunc(record.Marks, func(source uint64, mark *wire.MarkSummary) bool {
			return record.VolumeId == volumeID && source != record.Files[0].Generation && isCovered(source, mark.GetAcknowledged())
		})
	}
	t.writeUnconfirmedGenerations(decided.FileId, records)
}

// hasUnconfirmedMarkAfterDelete reports whether an earlier run of recover saw a mark for tombstone's generation that no
// delete in command follows. The marked peers may be offline now.
func (t *shardTransaction) hasUnconfirmedMarkAfterDelete(command *wire.RecoverVolumeRequest, tombstone *wire.FileEntry) bool {
	if !t.hasCatalogVersion3() {
		return false
	}
	return t.getDerivedAcknowledgement(command.VolumeId, tombstone, command.Marks) != 0 || slices.ContainsFunc(t.readUnconfirmedGenerations(tombstone.FileId), func(record *wire.RecoverVolumeRequest) bool {
		return record.VolumeId == command.VolumeId && record.Marks[tombstone.Generation].GetAcknowledged() > command.Marks[tombstone.Generation].GetDeleted()
	})
}

// forgetCoveredFiles changes no volume, so it removes no copy.
func (t *shardTransaction) forgetCoveredFiles(command *wire.RecoverVolumeRequest) Result {
	for _, entry := range command.CoveredFiles {
		if !t.hasUnconfirmedMarkAfterDelete(command, entry) {
			t.forgetCoveredCopies(command.VolumeId, entry, command.Marks[entry.Generation].GetDeleted())
		}
	}
	return Result{}
}

// listUnconfirmedHolders returns the copies of command.Files that earlier runs of recover have verified.
func (t *shardTransaction) listUnconfirmedHolders(command *wire.RecoverVolumeRequest) (holders []*wire.PeerCopies) {
	if !t.hasCatalogVersion3() {
		return nil
	}
	for _, entry := range command.Files {
		for _, record := range t.readUnconfirmedGenerations(entry.FileId) {
			if record.VolumeId == command.VolumeId && record.Files[0].Generation == entry.Generation {
				holders = append(holders, record.Copies...)
			}
		}
	}
	return holders
}

func (t *shardTransaction) recordUnconfirmedCopy(command *wire.RecoverVolumeRequest, entry *wire.FileEntry) {
	// The recovery may have ended before this peer's return, because the peer was expired or not on the peer table.
	mayLackFile := t.meta.History.GetMayLackFiles() || t.hasCatalogVersion3() && t.meta.History.GetRollbackTimeMs() != 0
	if !mayLackFile || t.isDeletedByClient(entry) {
		return
	}
	record := &wire.RecoverVolumeRequest{VolumeId: command.VolumeId, Files: []*wire.FileEntry{entry}, IsDisputed: command.IsDisputed}
	for _, copies := range command.Copies {
		if seqset.Set(copies.Generations).Contains(entry.Generation) {
			record.Copies = append(record.Copies, &wire.PeerCopies{PeerId: copies.PeerId, Generations: []byte(seqset.Of(entry.Generation))})
		}
	}
	if listed := t.getListedAcknowledgement(command, entry.Generation); listed != 0 {
		// Only a MAC of the marked generation can follow a mark, so a derived one is stored under its source.
		summary := command.Marks[entry.Generation]
		addRecordedMark(record, cmp.Or(summary.SourceGeneration, entry.Generation), listed)
		addRecordedMark(record, entry.Generation, min(summary.OwnAcknowledged, listed))
	}
	var earlierRecords []*wire.RecoverVolumeRequest
	if t.hasCatalogVersion3() {
		earlierRecords = t.readUnconfirmedGenerations(entry.FileId)
	}
	t.writeUnconfirmedGenerations(entry.FileId, mergeUnconfirmedCopies(record, earlierRecords))
}

// recoverUnconfirmedCopy takes an upload for the second witness of a file, so that the copy counts toward the limit.
func (t *shardTransaction) recoverUnconfirmedCopy(fileID []byte) {
	if t.hasCatalogVersion4() {
		return
	}
	if record := (&wire.RecoverVolumeRequest{}); t.meta.History.GetRollbackTimeMs() != 0 && t.read(makeIDKey(prefixUnrecorded, fileID), record) {
		// Only holdfast recover has the evidence to replace a committed generation.
		if !t.hasCatalogVersion3() || t.canUploadRecover(record) && t.readFile(fileID).State != catalogpb.FileRecord_STATE_COMMITTED {
			t.recoverVolume(record)
		}
	}
}

func (t *shardTransaction) forgetUnconfirmedCopy(fileID []byte) {
	if key := makeIDKey(prefixUnrecorded, fileID); t.read(key, &wire.Empty{}) {
		t.remove(key)
	}
}

func (t *shardTransaction) recordWrongShardCopies(command *wire.RecoverVolumeRequest) Result {
	for _, entry := range command.UnconfirmedFiles {
		if !t.isWithinDeleteBound(entry) {
			t.recordUnconfirmedCopy(command, entry)
		}
	}
	return Result{}
}
