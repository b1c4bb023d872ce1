package pack

import (
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// wholeFile is one file of AppendFiles.
type wholeFile struct {
	target record
	data   []byte
	// write is set for a file that is part of the shared write. Any other file is appended alone.
	write *write
	err   error
}

// AppendFiles stores whole files of one volume with one write and one sync. It returns an error for each file, which
// is nil if the file is durable. Each file has the semantics of Append.
func (s *Store) AppendFiles(request *wire.AppendFilesRequest, payload []byte) (fileErrors []error, err error) {
	files, err := splitFiles(request, payload)
	if err != nil {
		return nil, err
	}
	if err := s.beginRequest(); err != nil {
		return nil, err
	}
	defer s.endRequest(&err)
	p := s.getOrCreatePack(request.VolumeId)
	p.appendNewFiles(files)
	fileErrors = make([]error, len(files))
	for index, file := range files {
		if file.write == nil && file.err == nil {
			p.reloadBeforeRewrite(file.target)
			_, file.err = p.appendPart(file.target, rand.Uint64(), 0, file.data, 0)
		}
		fileErrors[index] = s.classifyError(file.err)
	}
	return fileErrors, nil
}

func splitFiles(request *wire.AppendFilesRequest, payload []byte) ([]wholeFile, error) {
	if len(request.Files) > wire.MaxBatchItems || len(payload) > wire.PartSize {
		return nil, link.Errorf(link.CodeInvalid, "request has %d files and %d bytes; the limits are %d and %d",
			len(request.Files), len(payload), wire.MaxBatchItems, wire.PartSize)
	}
	files, rest := make([]wholeFile, len(request.Files)), payload
	for index, entry := range request.Files {
		target, err := parseFileEntry(entry, kindCopy)
		if err != nil {
			return nil, err
		}
		if target.size == 0 || target.size > int64(len(rest)) {
			return nil, link.Errorf(link.CodeInvalid, "sealed_size of file %d is %d; expected 1 to the %d remaining bytes", index, target.size, len(rest))
		}
		target.placement = request.Placement
		files[index], rest = wholeFile{target: target, data: rest[:target.size]}, rest[target.size:]
	}
	if len(rest) > 0 {
		return nil, link.Errorf(link.CodeInvalid, "payload has %d bytes after the last file", len(rest))
	}
	return files, verifyPayload(payload, request.PayloadCrc32C)
}

// appendNewFiles stores the files of which the pack has no copy, and sets their write and err fields. If the files do
// not fit together, it stores none and leaves those fields nil.
func (p *pack) appendNewFiles(files []wholeFile) {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	var newFiles []*wholeFile
	for index := range files {
		file := &files[index]
		if _, isStored := p.findStoredCopy(file.target); isStored {
			continue
		}
		if file.write, _, file.err = p.beginPart(file.target, rand.Uint64(), 0); file.err == nil {
			newFiles = append(newFiles, file)
		}
	}
	if len(newFiles) == 0 {
		return
	}
	requests := make([]*commitRequest, len(newFiles))
	err := p.writeAdjacentExtents(newFiles)
	if err == nil {
		for index, file := range newFiles {
			requests[index] = &commitRequest{records: []record{file.target}, write: file.write}
		}
		p.commitRequests(requests...)
	}
	for index, file := range newFiles {
		if file.err = err; err == nil {
			file.err = requests[index].err
		}
		p.endPart(file.write, 0, true, file.err)
		if link.GetCode(err) == link.CodeFull {
			file.write, file.err = nil, nil
		}
	}
}

func (p *pack) writeAdjacentExtents(files []*wholeFile) error {
	writes := make([]*write, len(files))
	for index, file := range files {
		writes[index] = file.write
	}
	if err := p.allocateExtents(0, writes...); err != nil {
		return err
	}
	// No other request has these writes' random keys, so their offsets change only with writeMu held exclusively.
	last := writes[len(writes)-1].target
	buffer := bufferpool.Get(int(last.offset + last.getExtentSize() - writes[0].target.offset))[:0]
	defer bufferpool.Put(buffer)
	for _, file := range files {
		file.target.offset = file.write.target.offset
		buffer = file.target.appendExtent(buffer, file.data)
	}
	return p.withFile(func(file File) error { return writeAt(file, buffer, files[0].target.offset) })
}
