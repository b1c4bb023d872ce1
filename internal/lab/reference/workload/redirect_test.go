package workload

import (
	"context"
	"net/http"
	"testing"
	"time"
)

func (s gatewayStore) NewHealthRequest(ctx context.Context, gatewayIndex int) (*http.Request, error) {
	return s.NewReadRequest(ctx, gatewayIndex, Request{})
}

func TestRedirectIsFollowedAsByABrowser(t *testing.T) {
	data := generateContent(100_000)
	allowOrigin := func(serve http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Access-Control-Allow-Origin", request.Header.Get("Origin"))
			serve(writer, request)
		}
	}
	fault := Plan{FaultyGateways: map[int]bool{1: true}, Outages: []Outage{{0, time.Hour}}}
	for name, test := range map[string]struct {
		plan          Plan
		addressing    Addressing
		owner         http.HandlerFunc
		expectedCause string
	}{
		"an image":                        {Plan{}, ByLink, serveWhole(data), ""},
		"a script":                        {Plan{}, ByHash, allowOrigin(serveWhole(data)), ""},
		"a script without CORS":           {Plan{}, ByHash, serveWhole(data), causeRedirect},
		"an owner that is killed":         {fault, ByLink, serveHalf(data), causeRedirect},
		"a short body without a fault":    {Plan{}, ByLink, serveHalf(data), causeViolation},
		"an owner that redirects as well": {Plan{}, ByLink, http.RedirectHandler("/", http.StatusTemporaryRedirect).ServeHTTP, "status_307"},
	} {
		var r *phaseRun
		r, v := startGateways(t, &test.plan, func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, r.store.(gatewayStore).urls[1], http.StatusTemporaryRedirect)
		}, test.owner)
		result := r.runRead(t.Context(), v, Request{File: File{Size: int64(len(data))}, Addressing: test.addressing})
		if result.route.Stage = ""; !result.hasFailed() {
			result.cause = ""
		}
		if result.cause != test.expectedCause || result.route != (Route{GatewayIndex: 1, IsRedirected: true}) || result.latency < 3*visitorRoundTrip {
			t.Errorf("%s: outcome is %+v; expected cause %q at gateway 1, after three round trips", name, result, test.expectedCause)
		}
	}
}
