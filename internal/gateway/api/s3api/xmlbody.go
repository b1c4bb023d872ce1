package s3api

import (
	"bytes"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

const (
	// maxXMLBytes admits a list of 10,000 parts with checksums, or of 1,000 keys of the greatest length.
	maxXMLBytes = 4 << 20
	// maxXMLElements admits such parts with every kind of checksum. No request nests more than three elements.
	maxXMLElements = 140_000
	maxXMLDepth    = 8
	// maxXMLTagBytes bounds a tag with its attributes and the text after it. It admits a key of character references.
	maxXMLTagBytes = 16 << 10
	// A body and its decoded value take up to xmlMemoryFactor times its size, and up to maxXMLRequestMemoryBytes. All
	// requests of a Handler share xmlMemoryBytes.
	xmlMemoryFactor          = 32
	maxXMLRequestMemoryBytes = 32 << 20
	xmlMemoryBytes           = 256 << 20
)

// xmlBuffer reserves the memory for a body as that arrives, until the request ends.
type xmlBuffer struct {
	charge *httpbody.Charge
	data   []byte
}

func (b *xmlBuffer) Write(data []byte) (int, error) {
	if err := b.charge.AddBytes(min(xmlMemoryFactor*int64(len(data)), maxXMLRequestMemoryBytes-b.charge.ByteCount)); err != nil {
		return 0, fmt.Errorf("%w: %w", gateway.ErrOverloaded, err)
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

func (e *exchange) readSmallBody(hasChecksums bool) ([]byte, error) {
	body, err := e.openPayload(hasChecksums, "")
	if err != nil {
		return nil, err
	}
	buffer := xmlBuffer{charge: &e.xmlMemory}
	buffer.charge.AccessKey = e.signature.credential.AccessKey
	if body.size <= maxXMLBytes {
		_, err = io.CopyBuffer(&buffer, io.LimitReader(body, maxXMLBytes+1), make([]byte, 4<<10))
	}
	switch {
	case errors.Is(err, gateway.ErrOverloaded):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", gateway.ErrIncompleteBody, err)
	case body.size > maxXMLBytes || len(buffer.data) > maxXMLBytes:
		return nil, newError(codeMessageTooLong, "the body exceeds %d bytes", maxXMLBytes)
	}
	return buffer.data, body.verifyDigests(sha256.Sum256(buffer.data))
}

// readXML verifies the request's body and decodes it into value. hasChecksums tells whether x-amz-checksum-* headers
// describe that body.
func (e *exchange) readXML(value any, hasChecksums bool) error {
	data, err := e.readSmallBody(hasChecksums)
	if err != nil {
		return err
	}
	return decodeXML(data, value)
}

func decodeXML(data []byte, value any) error {
	err := checkXMLLimits(data)
	if err == nil {
		err = xml.Unmarshal(data, value)
	}
	if err != nil {
		return newError(codeMalformedXML, "the body is invalid: %.200s", err.Error())
	}
	return nil
}

// checkXMLLimits bounds what encoding/xml allocates for data, which is a hundred times its size for nested elements.
func checkXMLLimits(data []byte) error {
	for tag := range bytes.SplitSeq(data, []byte("<")) {
		if len(tag) > maxXMLTagBytes {
			return fmt.Errorf("a tag and its text have %d bytes; the limit is %d", len(tag), maxXMLTagBytes)
		}
	}
	decoder := xml.NewDecoder(bytes.NewReader(data))
	for depth, elementCount := 0, 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch token.(type) {
		case xml.StartElement:
			if depth, elementCount = depth+1, elementCount+1; depth > maxXMLDepth || elementCount > maxXMLElements {
				return fmt.Errorf("element %d is at depth %d; the limits are %d elements and a depth of %d", elementCount, depth, maxXMLElements, maxXMLDepth)
			}
		case xml.EndElement:
			depth--
		}
	}
}
