package httpapi

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxJSONBodyBytes fits the longest reason with every character escaped.
const maxJSONBodyBytes = 16 << 10

var takedownStates = map[wire.Takedown_Stage]string{
	wire.Takedown_STAGE_STARTED: client.TakedownPending, wire.Takedown_STAGE_COMPLETE: client.TakedownComplete, wire.Takedown_STAGE_LIFTED: client.TakedownLifted,
}

func (h *Handler) addTakedownRoutes(metrics requestMetrics) {
	define := func(label string, action auth.Action, serve func(exchange) (int, error), parameters ...string) *operation {
		return &operation{action: action, metrics: metrics.bindOperation(label), parameters: parameters, serve: serve}
	}
	start := define("take_down", auth.ActionPurge, h.serveTakedown)
	start.takesBody = true
	h.subresourceRoutes["takedown"] = &route{
		hasHash: true, allow: "GET, HEAD, PUT, DELETE",
		get: define("get_receipt", auth.ActionReadTakedowns, h.serveReceipt), put: start, delete: define("lift_takedown", auth.ActionPurge, h.serveTakedownLift),
	}
	h.subresourceRoutes["removed-names"] = &route{
		hasHash: true, allow: "GET, HEAD", get: define("list_removed_names", auth.ActionReadTakedowns, h.serveRemovedNames, "after", "limit"),
	}
	h.subresourceRoutes["names"] = &route{
		hasHash: true, allow: "GET, HEAD", get: define("list_file_names", auth.ActionList, h.serveFileNames, "after", "limit").setScope(scopeSomeBucket),
	}
	h.fixedRoutes["/v1/takedowns"] = &route{allow: "GET, HEAD", get: define("list_takedowns", auth.ActionReadTakedowns, h.serveTakedownList, "after", "limit")}
}

func (h *Handler) serveTakedown(current exchange) (int, error) {
	var request client.TakedownRequest
	if err := h.readJSONBody(current, maxJSONBodyBytes, &request); err != nil {
		return 0, err
	}
	reason := strings.TrimSpace(request.Reason)
	switch {
	case reason == "" || len(reason) > client.MaxReasonBytes:
		return 0, newRequestError("reason has %d bytes; expected 1 to %d", len(reason), client.MaxReasonBytes)
	case current.sha256 == sha256.Sum256(nil):
		return 0, newRequestError("sha256 is that of an empty file, as from a failed download; its takedown would remove every empty object")
	}
	receipt, err := h.config.Names.Store.TakeDown(current.ctx, current.sha256, reason)
	return h.writeReceipt(current, receipt, err)
}

func (h *Handler) serveTakedownLift(current exchange) (int, error) {
	receipt, err := h.config.Names.Store.LiftTakedown(current.ctx, current.sha256)
	return h.writeReceipt(current, receipt, err)
}

func (h *Handler) serveReceipt(current exchange) (int, error) {
	receipt, err := h.config.Names.Store.GetReceipt(current.ctx, current.sha256)
	return h.writeReceipt(current, receipt, err)
}

// writeReceipt takes the results of the call that returns the receipt.
func (h *Handler) writeReceipt(current exchange, receipt *names.Receipt, err error) (int, error) {
	if err != nil {
		return 0, err
	}
	page, err := current.collectFileNames(h.config.Names.Store.ListRemovedNames(current.ctx, current.sha256, nil), names.MaxListEntries)
	if err != nil {
		return 0, err
	}
	result := client.Receipt{
		Takedown: describeTakedown(receipt.Takedown), RemovedNameCount: receipt.RemovedNameCount, RemovedNames: page.Names, NextAfter: page.NextAfter,
		PendingShardCount: receipt.PendingShardCount, PendingGateways: []client.PendingGateway{}, PendingHolders: describeCopies("", receipt.PendingCopies).Copies,
		MayHaveUnrecordedHolders: receipt.MayHaveUnrecordedHolders, AwaitsRequest: receipt.AwaitsRequest,
	}
	for _, address := range receipt.PendingGateways {
		result.PendingGateways = append(result.PendingGateways, client.PendingGateway{ID: owner.ComputeGatewayID(address).String(), Address: address})
	}
	return h.writeJSON(current, http.StatusOK, result), nil
}

func describeTakedown(takedown *wire.Takedown) client.Takedown {
	describeEvent := func(request *wire.TakedownRequest) client.TakedownEvent {
		return client.TakedownEvent{Time: convertTime(request.GetTimeMs()), Credential: request.GetCredentialName(), AccessKey: request.GetAccessKey()}
	}
	result := client.Takedown{
		SHA256: hex.EncodeToString(takedown.Sha256), State: takedownStates[takedown.Stage], Reason: takedown.Reason,
		Started: describeEvent(takedown.Start), CompletedAt: convertTime(takedown.CompletedMs),
	}
	if !takedown.IsBlocking() {
		result.Lifted = describeEvent(takedown.Lift)
	}
	return result
}

func (h *Handler) serveTakedownList(current exchange) (int, error) {
	after, limit, err := current.parsePageQuery()
	if err != nil {
		return 0, err
	}
	takedowns, isTruncated, err := h.config.Names.Store.ListTakedowns(current.ctx, after, limit)
	if err != nil {
		return 0, err
	}
	page := client.TakedownPage{Takedowns: []client.Takedown{}}
	for _, takedown := range takedowns {
		if page.Takedowns = append(page.Takedowns, describeTakedown(takedown)); isTruncated {
			page.NextAfter = formatCursor(takedown.FileId)
		}
	}
	return h.writeJSON(current, http.StatusOK, page), nil
}
