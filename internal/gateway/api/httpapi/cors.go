package httpapi

import (
	"net/http"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/cors"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// allowOrigin precedes the authorization of a request under /v1/buckets/, so that a page can read its errors too. It never
// allows credentials, because the dashboard's cookie belongs to this origin.
func (h *Handler) allowOrigin(current *exchange) (err error) {
	if current.name.Bucket != "" {
		current.preflightStatus, err = cors.AllowOrigin(current.ctx, h.config.Names.Store, current.request, current.writer.Header(), current.name)
	}
	return err
}

func (h *Handler) servePreflight(current exchange) (int, error) {
	if current.preflightStatus == 0 {
		return 0, newError(http.StatusUnauthorized, "unauthorized", "%s", cors.DescribeRefusal(current.request, current.name.Bucket))
	}
	return h.writeHeader(current, current.preflightStatus), nil
}

func (h *Handler) serveCORSChange(current exchange) (int, error) {
	if !current.query.Has("origins") {
		return 0, newRequestError("origins is missing; expected a list with commas, which is empty to remove the rules")
	}
	var rules []*wire.CorsRule
	if text := current.query.Get("origins"); text != "" {
		rule, err := cors.NewRule(strings.Split(text, ","))
		if err != nil {
			return 0, newRequestError("%v", err)
		}
		rules = append(rules, rule)
	}
	if err := h.config.Names.Store.SetCORSRules(current.ctx, current.name.Bucket, rules); err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, client.CORSSettings{Origins: append([]string{}, cors.ListOrigins(rules)...)}), nil
}
