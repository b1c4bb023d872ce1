package dashboard

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/staticpage"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

const (
	pathPrefix = "/dashboard"
	// requestTimeout bounds the wait for data, and then the transfer of the response.
	requestTimeout  = 20 * time.Second
	defaultPageSize = 100
	maxPageSize     = 100_000
)

//go:embed assets
var assets embed.FS

// apiError is the body of a failed request, in the form that the HTTP API uses.
type apiError struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

// Wrap returns a handler that serves /dashboard/, catalogLogPath and readCountsPath, and passes other requests to next. The page holds no data and needs no
// token; every path under /dashboard/api/ needs one.
func (d *Dashboard) Wrap(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /dashboard/{$}", staticpage.ServeAssets(assets))
	mux.HandleFunc("GET /dashboard/{name}", staticpage.ServeAssets(assets))
	mux.Handle("GET /dashboard/api/overview", d.serveJSON(d.getOverview))
	mux.Handle("GET /dashboard/api/reads", d.serveJSON(d.getReads))
	mux.Handle("GET "+readCountsPath, d.serveJSON(d.getReadCounts))
	mux.Handle("GET /dashboard/api/catalog", d.serveJSON(d.getCatalogLog))
	mux.Handle("GET "+catalogLogPath, d.serveJSON(d.getCatalogLog))
	mux.Handle("GET /dashboard/api/risks", d.serveJSON(d.getRisks))
	mux.Handle("GET /dashboard/api/online", d.serveJSON(d.getOnlineChart))
	mux.Handle("GET /dashboard/api/repair", d.serveJSON(d.getRepairChart))
	mux.Handle("GET /dashboard/api/peers", d.serveJSON(d.listPeers))
	mux.Handle("GET /dashboard/api/peers/{id}", d.serveJSON(d.getUptime))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != pathPrefix && path != catalogLogPath && path != readCountsPath && !strings.HasPrefix(path, pathPrefix+"/") {
			next.ServeHTTP(writer, request)
			return
		}
		// Only writers without a connection refuse deadlines.
		controller := http.NewResponseController(writer)
		_ = controller.SetWriteDeadline(time.Now().Add(2 * requestTimeout))
		if request.ContentLength != 0 {
			_ = controller.SetReadDeadline(time.Now().Add(requestTimeout))
		}
		staticpage.SetHeaders(writer.Header())
		mux.ServeHTTP(writer, request)
	})
}

func (d *Dashboard) serveJSON(getBody func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		var body any
		err := d.authenticateRequest(request)
		if err == nil {
			body, err = getBody(request.WithContext(ctx))
		}
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			failure := &apiError{http.StatusServiceUnavailable, "unavailable", err.Error()}
			if errors.As(err, &failure) && failure.status == http.StatusUnauthorized {
				writer.Header().Set("WWW-Authenticate", "Bearer")
			}
			writer.WriteHeader(failure.status)
			body = failure
		}
		if err := json.NewEncoder(writer).Encode(body); err != nil {
			d.config.Logger.Debug("dashboard response failed", "path", request.URL.Path, "error", err)
		}
	}
}

func (d *Dashboard) authenticateRequest(request *http.Request) error {
	credential, err := d.config.Keyring.AuthenticateBearer(request.Header.Get("Authorization"))
	if err == nil {
		err = credential.Authorize(auth.ActionMonitor, auth.Cluster())
	}
	switch {
	case errors.Is(err, auth.ErrForbidden):
		return &apiError{http.StatusForbidden, "forbidden", err.Error()}
	case errors.Is(err, auth.ErrNoToken) || errors.Is(err, auth.ErrInvalidCredential):
		return &apiError{http.StatusUnauthorized, "unauthorized", err.Error()}
	}
	return err
}

func newParameterError(name, value, expected string) error {
	return &apiError{http.StatusBadRequest, "invalid_parameter", fmt.Sprintf("%s is %.50q; expected %s", name, value, expected)}
}

// parseChoice returns a query parameter that must be a key of choices.
func parseChoice[Value any](request *http.Request, name, defaultKey string, choices map[string]Value) (string, error) {
	key := cmp.Or(strings.ToLower(request.URL.Query().Get(name)), defaultKey)
	if _, ok := choices[key]; !ok && key != defaultKey {
		return "", newParameterError(name, key, "one of "+strings.Join(slices.Sorted(maps.Keys(choices)), ", "))
	}
	return key, nil
}

func parseCount(request *http.Request, name string, defaultCount, maxCount int) (int, error) {
	text := cmp.Or(request.URL.Query().Get(name), strconv.Itoa(defaultCount))
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 || count > maxCount {
		return 0, newParameterError(name, text, fmt.Sprintf("0 to %d", maxCount))
	}
	return count, nil
}

func (d *Dashboard) getOverview(request *http.Request) (any, error) {
	current, err := d.snapshot.getValue(request.Context())
	if err != nil {
		return nil, err
	}
	return &current.overview, nil
}

func (d *Dashboard) getRepairChart(request *http.Request) (any, error) {
	span, err := parseChoice(request, "range", "24h", rangeSeconds)
	if err != nil {
		return nil, err
	}
	samples := d.samples.listSamples()
	// Without the catalog, the chart ends at the last sample.
	if current, err := d.snapshot.getValue(request.Context()); err == nil && len(current.overview.MissingShards) == 0 {
		samples = d.samples.listCurrentSamples(current.shards)
	}
	return chartRepair(samples, rangeSeconds[span]), nil
}

func (d *Dashboard) getOnlineChart(request *http.Request) (any, error) {
	span, rangeErr := parseChoice(request, "range", "24h", rangeSeconds)
	grouping, groupErr := parseChoice(request, "group", "churn_group", groupings)
	if err := cmp.Or(rangeErr, groupErr); err != nil {
		return nil, err
	}
	current, uptime, err := d.getSnapshotAndHistory(request.Context())
	if err != nil {
		return nil, err
	}
	return memoize(&uptime.charts, [2]string{span, grouping}, func() OnlineChart {
		return uptime.chartOnline(current.peers, groupings[grouping], rangeSeconds[span])
	}), nil
}

func (d *Dashboard) listPeers(request *http.Request) (any, error) {
	current, err := d.snapshot.getValue(request.Context())
	if err != nil {
		return nil, err
	}
	query := peerQuery{search: request.URL.Query().Get("search")}
	var errs [4]error
	query.state, errs[0] = parseChoice(request, "state", "", current.overview.PeersByState)
	query.order, errs[1] = parseChoice(request, "sort", "name", peerOrders)
	query.offset, errs[2] = parseCount(request, "offset", 0, math.MaxInt32)
	query.limit, errs[3] = parseCount(request, "limit", defaultPageSize, maxPageSize)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	page := current.findPeers(query)
	if uptime, err := d.history.getValue(request.Context()); err == nil { // The table is useful without it.
		uptime.addLastSeen(page.Peers)
	}
	return page, nil
}

func (d *Dashboard) getUptime(request *http.Request) (any, error) {
	peerID, err := strconv.ParseUint(request.PathValue("id"), 16, 64)
	if err != nil {
		return nil, newParameterError("peer ID", request.PathValue("id"), "16 hexadecimal digits")
	}
	current, uptime, err := d.getSnapshotAndHistory(request.Context())
	if err != nil {
		return nil, err
	}
	peer := current.peersByID[peerID]
	if peer == nil {
		return nil, &apiError{http.StatusNotFound, "not_found", "no peer has the ID " + formatID(peerID)}
	}
	return uptime.chartUptime(peer), nil
}

func (d *Dashboard) getSnapshotAndHistory(ctx context.Context) (*snapshot, *history, error) {
	current, err := d.snapshot.getValue(ctx)
	if err != nil {
		return nil, nil, err
	}
	uptime, err := d.history.getValue(ctx)
	return current, uptime, err
}
