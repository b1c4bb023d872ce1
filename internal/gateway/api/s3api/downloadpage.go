package s3api

import (
	"cmp"
	_ "embed"
	"html/template"
	"io"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/words"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// progressInterval is also the longest silence of the page, so no browser or proxy times out.
const progressInterval = time.Second

var (
	//go:embed downloadpage.html
	downloadPageText string
	downloadPage     = template.Must(template.New("").Parse(downloadPageText))
)

// isDownloadPageRequest excludes every other client, because the link may be passed to a download tool.
func (e *exchange) isDownloadPageRequest() bool {
	return e.getUnsignedParameter(httpheader.DownloadPageParameter) == "true" && isBrowserNavigation(e.request) && e.request.Header["Range"] == nil
}

// getUnsignedParameter returns a parameter that parseQuery has dropped from a link.
func (e *exchange) getUnsignedParameter(name string) string {
	if !strings.Contains(e.request.URL.RawQuery, name) {
		return ""
	}
	return e.request.URL.Query().Get(name)
}

// serveDownloadPage sends one document in pieces, each of which hides the state before it. It needs no script.
func (h *Handler) serveDownloadPage(e *exchange, object *names.Object) {
	header := e.writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	header["X-Content-Type-Options"], header["X-Accel-Buffering"] = noSniffValue, []string{"no"}
	e.setStatus(http.StatusOK)
	output := e.newBodyWriter()
	// A write fails only when the client is gone, which also ends the request's context.
	writePiece := func(name string, data any) {
		if name == "" {
			_, _ = io.WriteString(output, "\n")
		} else {
			_ = downloadPage.ExecuteTemplate(output, name, data)
		}
		_ = http.NewResponseController(e.writer).Flush()
	}
	writePiece("start", map[string]string{"FileName": words.EscapeText(path.Base(e.name.Key)), "Size": humanize.Bytes(uint64(object.Size))})
	writePiece("progress", 0)
	sha256, shownPercent := [32]byte(object.Sha256), int64(0)
	stop := syncutil.StartPeriodic(progressInterval, func() {
		if percent := 100 * h.Files.CountPreparedBytes(sha256, object.Size) / max(object.Size, 1); percent > shownPercent {
			shownPercent = percent
			writePiece("progress", percent)
		} else {
			writePiece("", nil)
		}
	})
	err := h.Files.PrepareDownload(e.ctx, sha256, object.Size)
	if stop(); err != nil {
		response := h.classifyError(e, err)
		title, advice := explainError(response)
		writePiece("failed", map[string]string{"Title": title, "Advice": advice, "Error": words.EscapeText(response.Error()), "RequestID": e.requestID})
		return
	}
	// The URL is relative, so it holds behind any proxy.
	query := e.request.URL.Query()
	query.Del(httpheader.DownloadPageParameter)
	query.Set(httpheader.DownloadFromParameter, h.Files.GetID().String())
	writePiece("ready", "?"+query.Encode())
}

// setAttachment makes a browser save the response that the page has requested, without decoding it. A stored or signed file name is kept.
func (e *exchange) setAttachment(header http.Header) {
	if e.getUnsignedParameter(httpheader.DownloadFromParameter) == "" {
		return
	}
	header.Del("Content-Encoding")
	_, parameters, _ := mime.ParseMediaType(header.Get("Content-Disposition")) // An invalid header has no name.
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": cmp.Or(parameters["filename"], path.Base(e.name.Key))}))
}
