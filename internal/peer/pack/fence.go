package pack

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fenceAbsentFiles gives a surplus tombstone to each of request.FencedFiles of which the volume has no bytes. It holds
// writeMu exclusively, so that each write of such a file is either stored before it returns, or refused.
func (s *Store) fenceAbsentFiles(request *wire.RemoveRequest) (err error) {
	if request.Placement == 0 || len(request.Files) > 0 {
		return link.Errorf(link.CodeInvalid, "fenced_files needs a placement above 0, and no files")
	}
	tombstones := make([]record, len(request.FencedFiles))
	for index, file := range request.FencedFiles {
		if tombstones[index], err = parseFileEntry(file, kindRemoved); err != nil {
			return err
		}
		tombstones[index].size, tombstones[index].placement = surplusTombstoneSize, request.Placement
	}
	if err := s.beginRequest(); err != nil {
		return err
	}
	defer s.endRequest(&err)
	p := s.getOrCreatePack(request.VolumeId)
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	p.mu.Lock()
	failure := p.failure
	tombstones = slices.DeleteFunc(tombstones, func(r record) bool { return hasExtent(p.findEntry(r.fileID)) })
	p.mu.Unlock()
	if failure != nil {
		return failure // The index may lack copies.
	}
	return p.commitTombstones(tombstones)
}
