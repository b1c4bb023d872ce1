package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// nameIterator is the part of pebbleutil.Iterator that ScanNames uses.
type nameIterator interface {
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
	Close() error
}

func makePrefixBounds(prefix []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: wire.ComputePrefixEnd(prefix)}
}

func openNameIterator(reader pebble.Reader, request *wire.ScanNamesRequest) (nameIterator, error) {
	if request.IncludesObjects && request.Prefix[0] != byte(wire.NameTable_NAME_TABLE_VERSIONS) {
		return nil, link.Errorf(link.CodeInvalid, "includes_objects is set, but the prefix %.40q is not in the table of versions", request.Prefix)
	}
	iterator, err := pebbleutil.NewIterator(reader, makePrefixBounds(request.Prefix))
	if err != nil || !request.IncludesObjects {
		return iterator, err
	}
	// A clone sees the same state, so an object that becomes a version, or the reverse, is listed exactly once.
	bounds := &pebble.IterOptions{LowerBound: convertToObjectKey(request.Prefix), UpperBound: wire.ComputePrefixEnd(replaceTable(request.Prefix, wire.NameTable_NAME_TABLE_OBJECTS))}
	objects, err := iterator.Clone(bounds)
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	return &versionIterator{versions: iterator, objects: objects, prefix: request.Prefix}, nil
}

func replaceTable(key []byte, table wire.NameTable) []byte {
	return slices.Concat([]byte{byte(table)}, key[1:])
}

// convertToObjectKey returns the lowest key of the objects whose keys as versions can be at or after versionKey.
func convertToObjectKey(versionKey []byte) []byte {
	fields := bytes.SplitN(replaceTable(versionKey, wire.NameTable_NAME_TABLE_OBJECTS), []byte{0}, 3)
	return bytes.Join(fields[:min(len(fields), 2)], []byte{0})
}

// versionIterator implements wire.ScanNamesRequest.IncludesObjects.
type versionIterator struct {
	versions, objects *pebbleutil.Iterator
	prefix            []byte
	// objectKey is the current object's key as a version, or nil after the last object.
	objectKey []byte
	err       error
}

// skipObjects moves to the first object whose key as a version is at least start.
func (i *versionIterator) skipObjects(start []byte) {
	for object := (&wire.ObjectRecord{}); i.err == nil && i.objects.Valid(); i.objects.Next() {
		i.err = proto.Unmarshal(i.objects.Value(), object)
		i.objectKey = binary.BigEndian.AppendUint64(append(replaceTable(i.objects.Key(), wire.NameTable_NAME_TABLE_VERSIONS), 0), ^object.VersionId)
		if bytes.Compare(i.objectKey, start) >= 0 && bytes.HasPrefix(i.objectKey, i.prefix) {
			return
		}
	}
	i.objectKey = nil
}

func (i *versionIterator) isAtObject() bool {
	return i.objectKey != nil && (!i.versions.Valid() || bytes.Compare(i.objectKey, i.versions.Key()) < 0)
}

func (i *versionIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.prefix) < 0 {
		key = i.prefix
	}
	if !bytes.HasPrefix(key, i.prefix) {
		return false
	}
	i.objects.SeekGE(convertToObjectKey(key))
	i.skipObjects(key)
	return i.versions.SeekGE(key) || i.objectKey != nil
}

func (i *versionIterator) Next() bool {
	if i.isAtObject() {
		i.objects.Next()
		i.skipObjects(nil)
	} else {
		i.versions.Next()
	}
	return i.versions.Valid() || i.objectKey != nil
}

func (i *versionIterator) Key() []byte {
	if i.isAtObject() {
		return i.objectKey
	}
	return i.versions.Key()
}

func (i *versionIterator) Value() []byte {
	if i.isAtObject() {
		return i.objects.Value()
	}
	return i.versions.Value()
}

func (i *versionIterator) Close() error {
	return errors.Join(i.err, i.versions.Close(), i.objects.Close())
}
