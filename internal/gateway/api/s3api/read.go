package s3api

import (
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/filebody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// Header values that all responses share. They are never modified.
var (
	noSniffValue     = []string{"nosniff"}
	sandboxValue     = []string{"sandbox"}
	aes256Value      = []string{"AES256"}
	bytesValue       = []string{"bytes"}
	defaultTypeValue = []string{"binary/octet-stream"}
)

// responseOverrides maps query parameters to the content headers that are stored with an object.
var responseOverrides = map[string]string{
	"response-cache-control":       "Cache-Control",
	"response-content-disposition": "Content-Disposition",
	"response-content-encoding":    "Content-Encoding",
	"response-content-language":    "Content-Language",
	"response-content-type":        "Content-Type",
	"response-expires":             "Expires",
}

// isPassiveType reports whether a browser shows a Content-Type in a viewer that runs no script on the origin. Those
// viewers fail in a sandbox. A comma would start a second type, and any subtype with "+" can be XML.
func isPassiveType(contentType string) bool {
	mediaType, _, _ := strings.Cut(strings.ToLower(contentType), ";")
	return !strings.ContainsAny(contentType, ",+") &&
		(strings.HasPrefix(mediaType, "video/") || strings.HasPrefix(mediaType, "audio/") || mediaType == "application/pdf")
}

func newConditionError(object *names.Object) error {
	return newError(codePreconditionFailed, "the request's condition is false for ETag %q", object.EntityTag)
}

func (e *exchange) selectBytes(object *names.Object) (selected filebody.Selection, err error) {
	header, validators := e.request.Header, httpheader.GetValidators(object)
	if status := validators.EvaluateConditions(header, ""); status == http.StatusPreconditionFailed {
		return selected, newConditionError(object)
	} else if status != 0 {
		return filebody.Selection{Status: status}, nil
	}
	if e.query.Has("partNumber") {
		if header.Get("Range") != "" {
			return selected, newError(codeInvalidRequest, "the request has both Range and partNumber")
		}
		return e.selectPart(object)
	}
	rangeHeader := validators.GetEffectiveRange(header)
	selected.Range, selected.Status = httpheader.SelectRange(rangeHeader, object.Size)
	if selected.Status == http.StatusRequestedRangeNotSatisfiable {
		e.writer.Header().Set("Content-Range", httpheader.FormatUnsatisfiedRange(object.Size))
		return selected, newError(codeInvalidRange, "Range is %.200q, but the object has %d bytes", rangeHeader, object.Size)
	}
	return selected, nil
}

func (e *exchange) selectPart(object *names.Object) (filebody.Selection, error) {
	partNumber, err := e.parsePartNumber()
	if err != nil {
		return filebody.Selection{}, err
	}
	sizes := object.PartSizes
	if len(sizes) == 0 {
		sizes = []int64{object.Size}
	}
	if partNumber > len(sizes) || (sizes[partNumber-1] == 0 && object.Size > 0) {
		return filebody.Selection{}, newError(codeInvalidPartNumber, "part %d is empty or absent; the object has %d parts", partNumber, len(sizes))
	}
	selected := filebody.Selection{Range: httpheader.Range{Length: sizes[partNumber-1]}, Status: http.StatusPartialContent}
	for _, size := range sizes[:partNumber-1] {
		selected.Offset += size
	}
	if object.Size == 0 {
		selected.Status = http.StatusOK
	}
	return selected, nil
}

// getObject answers GET and HEAD.
func (h *Handler) getObject(e *exchange) error {
	for parameter := range e.query {
		if e.signature == nil && responseOverrides[parameter] != "" {
			return newError(codeInvalidRequest, "%s needs a signed request", parameter)
		}
	}
	if filebody.MayRefuseOnArrival(e.request) && !e.query.Has("partNumber") {
		if err := h.Files.CheckArrival(e.ctx, func() ([32]byte, bool) { return h.Names.PeekHash(e.name) }); err != nil {
			return err
		}
	}
	err := h.Names.VisitVersion(e.ctx, e.name, e.versionID, func(object *names.Object) error {
		if err := e.checkContentTag(object); err != nil {
			return err
		}
		if e.isDownloadPageRequest() {
			h.serveDownloadPage(e, object)
			return nil
		}
		selected, err := e.selectBytes(object)
		if err != nil {
			return err
		}
		selected.SHA256, selected.FileSize = [32]byte(object.Sha256), object.Size
		stop := e.startInterimResponses()
		body, err := filebody.Open(e.ctx, filebody.GatewaySource{Files: h.Files}, e.request, selected)
		if stop(); err != nil {
			return err
		}
		defer body.Close()
		e.setObjectHeaders(object, body.Length)
		body.SetHeaders(e.writer.Header())
		e.setStatus(body.Status)
		if err := body.Send(e.ctx, e.writer, httpbody.DefaultStallTimeout); err != nil {
			h.Logger.Debug("S3 response body interrupted", "error", err)
		}
		return nil
	})
	return h.reportDeleteMarker(e, err)
}

// setObjectHeaders describes an object, of which the response has length bytes.
func (e *exchange) setObjectHeaders(object *names.Object, length int64) {
	header := e.writer.Header()
	header["Content-Type"] = defaultTypeValue
	delete(header, "Cache-Control")
	for _, stored := range object.Headers {
		header[stored.Name] = []string{string(stored.Value)}
	}
	for parameter, values := range e.query {
		if name := responseOverrides[parameter]; name != "" && values[0] != "" {
			header[name] = values[:1]
		}
	}
	e.setAttachment(header)
	if e.publicBucket != nil {
		header["Cache-Control"] = e.publicBucket.GetCacheControl(object)
	}
	restrictCaching(header, e.signature)
	values := []string{quoteEntityTag(object.EntityTag), time.UnixMilli(object.ModifiedMs).UTC().Format(http.TimeFormat), hex.EncodeToString(object.Sha256)}
	header["Etag"], header["Last-Modified"], header["X-Holdfast-Sha256"] = values[0:1:1], values[1:2:2], values[2:3:3]
	header["Accept-Ranges"], header["X-Content-Type-Options"] = bytesValue, noSniffValue
	if !isPassiveType(header["Content-Type"][0]) {
		header["Content-Security-Policy"] = sandboxValue
	}
	if e.setVersionHeader(versionIDHeader, object); len(object.Tags) > 0 && e.signature != nil {
		header.Set("X-Amz-Tagging-Count", strconv.Itoa(len(object.Tags)))
	}
	if len(object.PartSizes) > 0 && e.query.Has("partNumber") {
		header.Set("X-Amz-Mp-Parts-Count", strconv.Itoa(len(object.PartSizes)))
	}
	if length == object.Size && strings.EqualFold(e.request.Header.Get("X-Amz-Checksum-Mode"), "ENABLED") {
		setChecksumHeaders(header, object)
	}
}
