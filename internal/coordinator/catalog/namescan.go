package catalog

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A page of ScanNames ends at maxScanEntries entries, or once it has maxScanBytes.
const (
	maxScanEntries = 1024
	maxScanBytes   = 1 << 20
)

func checkNameKey(key []byte) error {
	if len(key) == 0 || key[0] == 0 || wire.NameTable_name[int32(key[0])] == "" {
		return link.Errorf(link.CodeInvalid, "key %.40q is in no name table", key)
	}
	return nil
}

// GetNames returns the encoded records of keys in the name tables.
func GetNames(reader pebble.Reader, keys [][]byte) (*wire.GetNamesResponse, error) {
	response := &wire.GetNamesResponse{Values: make([][]byte, len(keys))}
	for index, key := range keys {
		if err := checkNameKey(key); err != nil {
			return nil, err
		}
		value, closer, err := reader.Get(key)
		if err == nil {
			response.Values[index] = bytes.Clone(value)
			err = closer.Close()
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return nil, err
		}
	}
	return response, nil
}

// ScanNames returns a page of a name table. It skips the keys under a common prefix with one seek.
func ScanNames(reader pebble.Reader, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
	page := &wire.ScanNamesResponse{}
	if err := checkNameKey(request.Prefix); err != nil {
		return page, err
	}
	skipsPurged := false
	if table := wire.NameTable(request.Prefix[0]); request.SkipsPurgedVersions && (table == wire.NameTable_NAME_TABLE_VERSIONS || table == wire.NameTable_NAME_TABLE_DELETED) {
		// The page and the records of purges must be from one state.
		if database, isLive := reader.(*pebble.DB); isLive {
			snapshot := database.NewSnapshot()
			defer snapshot.Close()
			reader = snapshot
		}
		var err error
		if skipsPurged, err = hasUnfinishedPurge(reader); err != nil {
			return page, err
		}
	}
	iterator, err := openNameIterator(reader, request)
	if err != nil {
		return page, err
	}
	limit, byteCount := min(max(int(request.Limit), 1), maxScanEntries), 0
	for isValid := iterator.SeekGE(request.Start); isValid; {
		if skipsPurged {
			if isPurged, err := isPurgedRecord(reader, iterator.Key(), iterator.Value()); err != nil {
				return page, errors.Join(err, iterator.Close())
			} else if isPurged {
				// The key's later records are its earlier versions.
				name := wire.ParseRecordKey(iterator.Key())
				isValid = iterator.SeekGE(wire.ComputePrefixEnd(wire.MakeNameKey(wire.NameTable(request.Prefix[0]), name.Bucket, name.Key, "")))
				continue
			}
		}
		if page.IsTruncated = len(page.Keys) == limit || byteCount >= maxScanBytes; page.IsTruncated {
			break
		}
		key, value := bytes.Clone(iterator.Key()), []byte(nil)
		// In the tables of uploads and versions, an ID follows the object's key.
		field, _, _ := bytes.Cut(key[len(request.Prefix):], []byte{0})
		if index := bytes.Index(field, request.Delimiter); index >= 0 && len(request.Delimiter) > 0 {
			key = key[:len(request.Prefix)+index+len(request.Delimiter)]
			isValid = iterator.SeekGE(wire.ComputePrefixEnd(key))
		} else {
			value = bytes.Clone(iterator.Value())
			isValid = iterator.Next()
		}
		page.Keys, page.Values = append(page.Keys, key), append(page.Values, value)
		byteCount += len(key) + len(value)
	}
	return page, iterator.Close()
}
