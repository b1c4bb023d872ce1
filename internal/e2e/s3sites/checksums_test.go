//go:build unix

package s3sites

import (
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func testChecksumTypes(s site) {
	const refusal = "InvalidRequest"
	// The codes are for the default type, COMPOSITE and FULL_OBJECT.
	for algorithm, expected := range map[types.ChecksumAlgorithm][]string{
		"CRC32": {"", "", ""}, "CRC32C": {"", "", ""}, "CRC64NVME": {"", refusal, ""}, "SHA1": {"", "", refusal}, "SHA256": {"", "", refusal},
	} {
		for index, checksumType := range []types.ChecksumType{"", types.ChecksumTypeComposite, types.ChecksumTypeFullObject} {
			input := &s3.CreateMultipartUploadInput{Bucket: s.bucket, Key: new("video"), ChecksumAlgorithm: algorithm, ChecksumType: checksumType}
			code := getErrorCode(s.s3.CreateMultipartUpload(s.T.Context(), input))
			s.expectEqual(fmt.Sprintf("the error for %s of type %q", algorithm, checksumType), code, expected[index])
		}
	}
}
