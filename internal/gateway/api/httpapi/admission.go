package httpapi

import (
	"net/http"
	"strconv"

	"github.com/selwyn-commons/holdfast/client"
)

// serveAdmission tells a dry run whether a write would be refused.
func (h *Handler) serveAdmission(current exchange) (int, error) {
	var hash [32]byte
	if text := current.query.Get("sha256"); !decodeHash(&hash, text) {
		return 0, newHashError(text)
	}
	size, err := strconv.ParseUint(current.query.Get("size"), 10, 62)
	if err != nil {
		return 0, newRequestError("size is %.40q; expected a number of bytes", current.query.Get("size"))
	}
	var admission client.Admission
	if admission.GrowthBytes, admission.FreeBytes, err = h.config.Names.Store.CheckAdmission(current.ctx, current.name, hash, int64(size)); err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, admission), nil
}
