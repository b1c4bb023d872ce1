package s3api

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

const (
	namespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// keepaliveInterval is well below the default read timeout of every SDK.
	keepaliveInterval = 5 * time.Second
)

// exactText is the content of an element. encoding/xml would replace control characters, and so report another key;
// S3 writes them as character references.
type exactText struct {
	Escaped string `xml:",innerxml"`
}

func newExactText(text string) *exactText {
	var builder strings.Builder
	for _, character := range text {
		if character < ' ' || strings.ContainsRune("<>&\ufffe\uffff", character) {
			fmt.Fprintf(&builder, "&#x%x;", character)
		} else {
			builder.WriteRune(character)
		}
	}
	return &exactText{builder.String()}
}

func formatTimestamp(unixMs int64) string {
	// Whole seconds make the time in a listing equal to that in Last-Modified.
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05") + ".000Z"
}

func quoteEntityTag(entityTag string) string { return `"` + entityTag + `"` }

func (e *exchange) startDocument(status int, contentType string) {
	header := e.writer.Header()
	header.Set("Content-Type", contentType)
	header["X-Content-Type-Options"], header["Content-Security-Policy"] = noSniffValue, sandboxValue
	e.setStatus(status)
	e.writer.WriteHeader(status)
}

// startXML starts a response. A write fails only when the client is gone, so this file ignores such errors.
func (e *exchange) startXML(status int) {
	e.startDocument(status, "application/xml")
	_, _ = io.WriteString(e.newBodyWriter(), xml.Header)
}

func (e *exchange) writeElement(name xml.Name, value any) {
	var buffer bytes.Buffer
	if err := xml.NewEncoder(&buffer).EncodeElement(value, xml.StartElement{Name: name}); err != nil {
		panic(fmt.Sprintf("encode a response of type %T: %v", value, err))
	}
	_, _ = buffer.WriteTo(e.newBodyWriter())
}

// writeXML answers 200 with value as the root element.
func (e *exchange) writeXML(rootName string, value any) error {
	if e.status == 0 {
		e.startXML(http.StatusOK)
	}
	e.writeElement(xml.Name{Space: namespace, Local: rootName}, value)
	return nil
}

// runWithKeepalive calls run, which must not use the response. If run is slow, the response starts with status 200 and
// white space, as in S3, and clients then find a failure in its body.
func (e *exchange) runWithKeepalive(run func() error) error {
	stop := syncutil.StartPeriodic(e.chooseInterval(keepaliveInterval), func() {
		if e.status == 0 {
			if versionID := e.expectedVersionID.Load(); versionID != 0 {
				e.setVersionHeader(versionIDHeader, &names.Object{VersionId: versionID})
			}
			if source := e.expectedSourceVersion.Load(); source != nil {
				e.setVersionHeader(sourceVersionHeader, source)
			}
			e.startXML(http.StatusOK)
		}
		_, _ = io.WriteString(e.newBodyWriter(), " ")
		_ = http.NewResponseController(e.writer).Flush()
	})
	defer stop()
	return run()
}
