package wire

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Every shard's leader serves these.
var (
	SearchObjects = link.Method[SearchObjectsRequest, SearchObjectsResponse]{ID: 542, Name: "SearchObjects"}
	ReadFeed      = link.Method[ReadFeedRequest, ReadFeedResponse]{ID: 543, Name: "ReadFeed"}
)

// ModTimeHeader is the user metadata in which rclone keeps a file's modification time, as decimal Unix seconds.
const ModTimeHeader = "x-amz-meta-mtime"

// GetModTime returns the modification time that an object's uploader declared. It is zero if that is absent, invalid,
// or outside the years 1 to 9999.
func (o *ObjectRecord) GetModTime() time.Time {
	index := slices.IndexFunc(o.Headers, func(header *ObjectHeader) bool { return header.Name == ModTimeHeader })
	if index < 0 {
		return time.Time{}
	}
	secondsText, fraction, _ := strings.Cut(string(o.Headers[index].Value), ".")
	seconds, secondsErr := strconv.ParseInt(secondsText, 10, 48)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 32)
	offset := int64(nanoseconds)
	if strings.HasPrefix(secondsText, "-") {
		offset = -offset
	}
	modTime := time.Unix(seconds, offset).UTC()
	if secondsErr != nil || fractionErr != nil || modTime.Year() < 1 || modTime.Year() > 9999 {
		return time.Time{}
	}
	return modTime
}

// Contains reports whether a Unix time is in the range. nil contains every time.
func (r *TimeRange) Contains(timeMs int64) bool {
	return r == nil || (r.StartMs == nil || timeMs >= *r.StartMs) && (r.EndMs == nil || timeMs < *r.EndMs)
}

// MatchesTimes applies the filter's conditions other than its pattern.
func (f *ObjectFilter) MatchesTimes(object *ObjectRecord) bool {
	modifiedMs := object.ModifiedMs
	if modTime := object.GetModTime(); !modTime.IsZero() {
		modifiedMs = modTime.UnixMilli()
	}
	return f.GetStored().Contains(object.GetWrittenMs()) && f.GetModified().Contains(modifiedMs)
}
