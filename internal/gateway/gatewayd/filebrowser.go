package gatewayd

import (
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/gateway/filebrowser"
)

// addFileBrowser takes the HTTP API with its read meter and proxy, so that they also cover the reads of the file browser.
func (d *daemon) addFileBrowser(api http.Handler) http.Handler {
	return filebrowser.Wrap(filebrowser.Config{
		Names: d.names, Keyring: d.keyring, MaxFileBytes: d.config.MaxFileBytes, PublicRead: d.config.PublicRead, Logger: d.config.Logger,
	}, api)
}
