package s3api

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// digester computes an ETag, and a checksum unless algorithm is empty.
type digester struct {
	md5       hash.Hash
	algorithm string
	checksum  hash.Hash
}

func newDigester(algorithm string) *digester {
	d := &digester{md5: md5.New(), algorithm: algorithm}
	if algorithm != "" {
		d.checksum = checksumAlgorithms[algorithm]()
	}
	return d
}

func (d *digester) Write(data []byte) (int, error) {
	if d.checksum != nil {
		d.checksum.Write(data)
	}
	return d.md5.Write(data)
}

func (d *digester) getAttributes() names.Attributes {
	attributes := names.Attributes{EntityTag: hex.EncodeToString(d.md5.Sum(nil))}
	if d.checksum != nil {
		attributes.Checksum = &wire.ObjectChecksum{Algorithm: d.algorithm, Digest: d.checksum.Sum(nil)}
	}
	return attributes
}

// payload is a request's decoded body, with the digests that the request declares for it.
type payload struct {
	io.Reader
	*digester
	// size is -1 if it is unknown.
	size int64
	// sha256Text and checksumText are empty when they are not declared.
	sha256Text, checksumText string
	digests                  *httpheader.Digests
	trailer                  http.Header
	hasTrailingChecksum      bool
}

// openPayload computes a checksum with the declared algorithm, which must equal requiredAlgorithm unless that is empty.
// hasChecksums tells whether x-amz-checksum-* headers describe the body.
func (e *exchange) openPayload(hasChecksums bool, requiredAlgorithm string) (*payload, error) {
	header := e.request.Header
	digests, err := httpheader.ParseDigests(e.request)
	if err != nil {
		return nil, err
	}
	p := &payload{Reader: e.getBodyReader(), size: e.request.ContentLength, digests: digests}
	if err := p.decodeFraming(header, e.signature); err != nil {
		return nil, err
	}
	var algorithm string
	if hasChecksums {
		if algorithm, err = p.parseChecksum(header); err != nil {
			return nil, err
		}
	}
	if algorithm != "" && requiredAlgorithm != "" && algorithm != requiredAlgorithm {
		return nil, newError(codeInvalidRequest, "the part's checksum algorithm is %s; the upload's is %s", algorithm, requiredAlgorithm)
	}
	p.digester = newDigester(cmp.Or(algorithm, requiredAlgorithm))
	p.Reader = io.TeeReader(digests.WrapBody(p.Reader), p.digester)
	return p, nil
}

func (p *payload) decodeFraming(header http.Header, chunkSignature *signature) error {
	switch payloadHash := chunkSignature.payloadHash; payloadHash {
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		chunkSignature = nil
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
	default:
		if payloadHash != unsignedPayload {
			if p.sha256Text = payloadHash; len(payloadHash) != 2*sha256.Size {
				return newError(codeInvalidArgument, "x-amz-content-sha256 is %.100q; expected a SHA-256, %s or a STREAMING- mode", payloadHash, unsignedPayload)
			}
		}
		if header["X-Amz-Decoded-Content-Length"] != nil || slices.Contains(httpheader.ListContentCodings(header), "aws-chunked") {
			return newError(codeInvalidRequest, "the body is aws-chunked, but x-amz-content-sha256 is %q; expected a STREAMING- mode", payloadHash)
		}
		return nil
	}
	p.size = -1
	if sizeText := header.Get("X-Amz-Decoded-Content-Length"); sizeText != "" {
		size, err := strconv.ParseUint(sizeText, 10, 63)
		if err != nil {
			return newError(codeMissingContentLength, "x-amz-decoded-content-length is %.40q; expected a non-negative integer", sizeText)
		}
		p.size = int64(size)
	}
	reader := newChunkedReader(p.Reader, chunkSignature)
	p.Reader, p.trailer = reader, reader.trailer
	return nil
}

func (p *payload) parseChecksum(header http.Header) (algorithm string, err error) {
	if algorithm, p.checksumText, err = findChecksum(header); err != nil {
		return "", err
	}
	if trailerName := header.Get("X-Amz-Trailer"); trailerName != "" {
		suffix, isChecksum := strings.CutPrefix(http.CanonicalHeaderKey(trailerName), checksumPrefix)
		if !isChecksum || suffix == "" || algorithm != "" {
			return "", newError(codeInvalidRequest, "x-amz-trailer is %.100q; expected the request's only x-amz-checksum-* name", trailerName)
		}
		algorithm, p.hasTrailingChecksum = suffix, true
	}
	return parseAlgorithm(cmp.Or(algorithm, header.Get("X-Amz-Sdk-Checksum-Algorithm"), header.Get("X-Amz-Checksum-Algorithm")))
}

// verifyDigests is called after io.EOF, with the body's SHA-256.
func (p *payload) verifyDigests(bodySHA256 [32]byte) error {
	if p.sha256Text != "" && !strings.EqualFold(p.sha256Text, hex.EncodeToString(bodySHA256[:])) {
		return newError(codePayloadMismatch, "x-amz-content-sha256 is %s, but that of the body is %x", p.sha256Text, bodySHA256)
	}
	if err := p.digests.Verify(bodySHA256); err != nil {
		return err
	}
	algorithm, checksumText, err := findChecksum(p.trailer)
	switch {
	case err != nil:
		return err
	case p.hasTrailingChecksum != (algorithm != "") || (p.hasTrailingChecksum && (algorithm != p.algorithm || checksumText == "")):
		return newError(codeMalformedTrailer, "the trailer's checksum %q is not the one that x-amz-trailer declares", algorithm)
	case p.hasTrailingChecksum || p.checksumText != "":
		return verifyDigest("the "+p.algorithm+" checksum", cmp.Or(checksumText, p.checksumText), p.checksum.Sum(nil))
	}
	return nil
}

// receiveBody returns a verified body, which the caller closes.
func (h *Handler) receiveBody(e *exchange, partNumber int, requiredAlgorithm string) (*gateway.Upload, names.Attributes, error) {
	body, err := e.openPayload(true, requiredAlgorithm)
	if err := cmp.Or(err, httpheader.CheckUploadFraming(e.request)); err != nil {
		return nil, names.Attributes{}, err
	}
	if err := h.Names.CheckQuota(e.ctx, e.name, e.query.Get("uploadId"), partNumber, body.size); err != nil {
		return nil, names.Attributes{}, err
	}
	upload, err := h.Files.Receive(e.ctx, body.Reader, body.size)
	if err != nil {
		return nil, names.Attributes{}, err
	}
	if err := body.verifyDigests(upload.SHA256); err != nil {
		upload.Close()
		return nil, names.Attributes{}, err
	}
	return upload, body.getAttributes(), nil
}
