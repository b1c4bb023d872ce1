package wire

import (
	"slices"
	"strings"
)

// MakeFileKey returns a key, or a prefix, of a name table whose keys start with a file ID.
func MakeFileKey(table NameTable, fileID []byte, rest ...[]byte) []byte {
	return slices.Concat(append([][]byte{{byte(table)}, fileID}, rest...)...)
}

// MakeFileName returns the name of a retained version.
func (v *VersionName) MakeFileName() *FileName {
	return &FileName{Kind: FileName_KIND_VERSION, Bucket: v.Bucket, Key: v.Key, VersionId: v.VersionId}
}

// MakeRecordKey returns the key of the name's ObjectRecord.
func (n *FileName) MakeRecordKey() []byte {
	switch n.Kind {
	case FileName_KIND_VERSION:
		return MakeVersionKey(n.Bucket, n.Key, n.VersionId)
	case FileName_KIND_PART:
		return MakePartKey(n.UploadId, n.PartNumber)
	default:
		return MakeNameKey(NameTable_NAME_TABLE_OBJECTS, n.Bucket, n.Key)
	}
}

// ParseRecordKey returns the name in a key of the table of objects, versions or uploads. For an upload it is that of
// a part without a number.
func ParseRecordKey(key []byte) *FileName {
	name := &FileName{Kind: FileName_KIND_OBJECT}
	var rest string
	name.Bucket, rest, _ = strings.Cut(string(key[1:]), "\x00")
	name.Key, rest, _ = strings.Cut(rest, "\x00")
	switch NameTable(key[0]) {
	case NameTable_NAME_TABLE_VERSIONS:
		name.Kind, name.VersionId = FileName_KIND_VERSION, GetVersionID(key)
	case NameTable_NAME_TABLE_UPLOADS:
		name.Kind, name.UploadId = FileName_KIND_PART, rest
	default:
	}
	return name
}

// AddRecord counts a record of that kind and size, or with sign -1 subtracts it.
func (u *BucketUsage) AddRecord(kind FileName_Kind, size, sign int64) {
	count, bytes := &u.ObjectCount, &u.ObjectBytes
	switch kind {
	case FileName_KIND_VERSION:
		count, bytes = &u.VersionCount, &u.VersionBytes
	case FileName_KIND_PART:
		count, bytes = &u.PartCount, &u.PartBytes
	default:
	}
	*count += sign
	*bytes += sign * size
}

// AddUsage adds the counts and sizes of other.
func (u *BucketUsage) AddUsage(other *BucketUsage) {
	u.ObjectCount, u.ObjectBytes = u.ObjectCount+other.ObjectCount, u.ObjectBytes+other.ObjectBytes
	u.VersionCount, u.VersionBytes = u.VersionCount+other.VersionCount, u.VersionBytes+other.VersionBytes
	u.PartCount, u.PartBytes = u.PartCount+other.PartCount, u.PartBytes+other.PartBytes
	u.SharedBytes, u.ChargeBytes = u.SharedBytes+other.SharedBytes, u.ChargeBytes+other.ChargeBytes
}

// SumBytes returns the bytes that count toward a bucket's quota.
func (u *BucketUsage) SumBytes() int64 {
	return u.ObjectBytes + u.VersionBytes + u.PartBytes - u.SharedBytes + u.ChargeBytes
}
