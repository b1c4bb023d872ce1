package catalog

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/base/words"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A filtered read ends after maxExaminedRecords, and a search also after maxSearchDuration, since patterns differ in cost.
const (
	maxExaminedRecords = 50_000
	maxSearchDuration  = 200 * time.Millisecond
)

// SearchObjects returns the first objects that match a filter, which may be none although later ones do.
func SearchObjects(reader pebble.Reader, request *wire.SearchObjectsRequest) (response *wire.SearchObjectsResponse, err error) {
	pattern, err := glob.Compile(cmp.Or(request.Filter.GetPattern(), "*"))
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	makeKey := func(key string) []byte {
		return wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, request.Bucket, key)
	}
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: makeKey(request.Prefix), UpperBound: wire.ComputePrefixEnd(makeKey(request.Prefix))})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	response = &wire.SearchObjectsResponse{}
	limit, keyOffset, startedAt := min(max(int(request.Limit), 1), maxScanEntries), len(makeKey("")), time.Now()
	searchWords := words.SplitSearch(request.Filter.GetWords())
	var examinedCount, byteCount int
	for isValid := iterator.SeekGE(slices.Concat(makeKey(request.After), []byte{0})); isValid; {
		key := string(iterator.Key()[keyOffset:])
		if pattern.Matches(key) && (len(searchWords) == 0 || words.ContainsAll(words.FoldText(key[len(request.Prefix):]), searchWords)) {
			object := &wire.ObjectRecord{}
			if err := proto.Unmarshal(iterator.Value(), object); err != nil {
				return nil, err
			}
			if request.Filter.MatchesTimes(object) {
				response.Objects, byteCount = append(response.Objects, &wire.FoundObject{Key: key, Object: object}), byteCount+len(key)+len(iterator.Value())
			}
		}
		examinedCount++
		isFull := len(response.Objects) == limit || byteCount >= maxScanBytes || examinedCount == maxExaminedRecords || time.Since(startedAt) > maxSearchDuration
		if isValid = iterator.Next(); isValid && isFull {
			response.LastKey = key
			break
		}
	}
	return response, nil
}
