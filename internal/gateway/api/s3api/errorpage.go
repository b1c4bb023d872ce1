package s3api

import (
	"fmt"
	"html"
	"net/http"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/words"
)

const errorPageFormat = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>%[1]s</title>
<body style="font: 1.1rem/1.5 system-ui, sans-serif; max-width: 36rem; margin: 15vh auto; padding: 0 1rem; overflow-wrap: anywhere">
<h1>%[1]s</h1>
<p>%[2]s</p>
<p><small>%[3]s<br>Request ID: %[4]s</small></p>
`

// isBrowserNavigation reports whether a person will see the response. Browsers list text/html first when they follow a link.
func isBrowserNavigation(request *http.Request) bool {
	return request.Method == http.MethodGet && request.Header["Authorization"] == nil &&
		strings.HasPrefix(request.Header.Get("Accept"), "text/html")
}

func explainError(response *apiError) (title, advice string) {
	switch {
	case strings.HasPrefix(response.Message, expiredMessage):
		return "This link has expired", "Ask the person who sent it for a new link."
	case response.Code == codeInvalidAccessKey.name:
		return "This link has expired", "The token that made it has expired or was revoked. Ask the person who sent it for a new link."
	case response.status == http.StatusNotFound:
		return "This file was not found", "It may have been renamed, replaced or deleted. Ask the person who sent the link."
	case response.status == http.StatusServiceUnavailable || response.status == http.StatusInternalServerError:
		return "This file is temporarily unavailable", "Try again in a few minutes."
	}
	return "This link is not valid", "Check that you copied all of it, or ask the person who sent it for a new link."
}

func (e *exchange) writeErrorPage(response *apiError) {
	e.startDocument(response.status, "text/html; charset=utf-8")
	title, advice := explainError(response)
	// A write fails only when the client is gone.
	_, _ = fmt.Fprintf(e.newBodyWriter(), errorPageFormat, title, advice, html.EscapeString(words.EscapeText(response.Error())), e.requestID)
}
