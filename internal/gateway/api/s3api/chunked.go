package s3api

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// maxFramingBytes bounds a chunk's first line, and the whole trailer.
const maxFramingBytes = 4096

// chunkedReader decodes the aws-chunked encoding:
//
//	size in hex [;chunk-signature=hex] CRLF data CRLF ... 0 [;chunk-signature=hex] CRLF [name:value CRLF ...] CRLF
//
// It returns a chunk's data before it has checked the chunk's signature, so nothing may be used before io.EOF.
type chunkedReader struct {
	source *bufio.Reader
	// signature is nil when the chunks are unsigned.
	signature *signature
	// previousSignature is the last verified one, which the next one covers.
	previousSignature, chunkSignature string
	chunkHash                         hash.Hash
	remainingBytes                    int64
	// trailer is complete at io.EOF.
	trailer http.Header
	err     error
}

func newChunkedReader(source io.Reader, signature *signature) *chunkedReader {
	reader := &chunkedReader{source: bufio.NewReaderSize(source, maxFramingBytes), signature: signature, trailer: http.Header{}}
	if signature != nil {
		reader.previousSignature, reader.chunkHash = signature.value, sha256.New()
	}
	return reader
}

func (r *chunkedReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err = r.source.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	if r.signature != nil {
		r.chunkHash.Write(buffer[:count])
	}
	if r.remainingBytes -= int64(count); err != nil {
		r.err = convertFramingError(err)
	} else if r.remainingBytes == 0 {
		r.err = r.finishChunk()
	}
	return count, r.err
}

func convertFramingError(err error) error {
	if errors.Is(err, io.EOF) {
		return newError(codeIncompleteBody, "the aws-chunked body ends before its last chunk")
	} else if errors.Is(err, bufio.ErrBufferFull) {
		return newError(codeInvalidRequest, "a line of the aws-chunked body exceeds %d bytes", maxFramingBytes)
	}
	return err
}

func (r *chunkedReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), convertFramingError(err)
}

// startChunk returns io.EOF after the last chunk and the trailer.
func (r *chunkedReader) startChunk() error {
	line, err := r.readLine()
	if err != nil {
		return err
	}
	sizeText, chunkSignature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return newError(codeInvalidRequest, "a chunk's size is %.40q; expected hexadecimal digits", sizeText)
	}
	if r.remainingBytes, r.chunkSignature = int64(size), chunkSignature; size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return r.readTrailer()
}

func (r *chunkedReader) finishChunk() error {
	line, err := r.readLine()
	if err != nil {
		return err
	}
	if line != "" {
		return newError(codeInvalidRequest, "a chunk is longer than its declared size")
	}
	return r.verifyChunk()
}

func (r *chunkedReader) verifyChunk() error {
	if r.signature == nil {
		return nil
	}
	if !r.signature.matches(r.chunkSignature, signingAlgorithm+"-PAYLOAD", r.previousSignature, emptySHA256, hex.EncodeToString(r.chunkHash.Sum(nil))) {
		return newError(codeSignatureMismatch, "a chunk's signature differs from the computed one")
	}
	r.previousSignature = r.chunkSignature
	r.chunkHash.Reset()
	return nil
}

// readTrailer ignores empty lines, because clients differ in where they put them.
func (r *chunkedReader) readTrailer() error {
	data, err := io.ReadAll(io.LimitReader(r.source, maxFramingBytes+1))
	if err != nil {
		return err
	}
	if len(data) > maxFramingBytes {
		return newError(codeMalformedTrailer, "the trailer exceeds %d bytes", maxFramingBytes)
	}
	var canonical []byte
	var trailerSignature string
	for line := range strings.Lines(string(data)) {
		name, value, hasColon := strings.Cut(strings.TrimSpace(line), ":")
		switch name, value = strings.ToLower(name), strings.TrimSpace(value); {
		case name == "x-amz-trailer-signature":
			trailerSignature = value
		case hasColon:
			r.trailer.Add(name, value)
			canonical = append(canonical, name+":"+value+"\n"...)
		case name != "":
			return newError(codeMalformedTrailer, "the trailer has the line %.40q; expected name:value", line)
		}
	}
	if r.signature != nil && len(canonical) > 0 &&
		!r.signature.matches(trailerSignature, signingAlgorithm+"-TRAILER", r.previousSignature, hashToHex(canonical)) {
		return newError(codeSignatureMismatch, "the trailer's signature differs from the computed one")
	}
	return io.EOF
}
