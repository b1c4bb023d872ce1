package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The operations in this file concern content that the archive already has. They need Config.Names.

// serveConfirmation also confirms the name in client.NameHeader, if there is one.
func (h *Handler) serveConfirmation(current exchange) (status int, err error) {
	if name := parseNameHeader(current.request.Header); name != (names.Name{}) {
		err = h.config.Names.Store.Confirm(current.ctx, name, current.sha256)
	} else {
		err = h.config.Names.Files.Confirm(current.ctx, current.sha256)
	}
	if err != nil && !errors.Is(err, gateway.ErrRefused) && !errors.Is(err, names.ErrConditionFailed) {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, client.Confirmation{IsConfirmed: err == nil}), nil
}

func (h *Handler) serveCheckedCopies(current exchange) (int, error) {
	fileID, copies, err := h.config.Names.Files.CheckCopies(current.ctx, current.sha256)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, describeCopies(fileID.String(), copies)), nil
}

func describeCopies(fileID string, copies []*wire.Copy) client.CopyList {
	list := client.CopyList{FileID: fileID, Copies: []client.Copy{}}
	for _, entry := range copies {
		described := client.Copy{Peer: entry.PeerName, PeerID: fmt.Sprintf("%016x", entry.PeerId), ChurnGroup: entry.ChurnGroup, State: entry.State}
		if entry.State == gateway.CopyStateLost {
			list.LostCopies = append(list.LostCopies, described)
		} else {
			list.Copies = append(list.Copies, described)
		}
	}
	return list
}

// serveMetadataUpdate sets the attributes that the request has, and keeps the object's others.
func (h *Handler) serveMetadataUpdate(current exchange) (int, error) {
	request := current.request
	attributes, err := parseAttributes(request.Header)
	if err != nil {
		return 0, err
	}
	var expectedHash [32]byte
	if hashText := request.Header.Get(client.SHA256Header); !decodeHash(&expectedHash, hashText) {
		return 0, newRequestError("%s is %.100q; expected the SHA-256 of the object's content", client.SHA256Header, hashText)
	}
	object, err := h.config.Names.Store.Copy(current.ctx, current.name, current.name, names.CopyOptions{Edit: func(object *names.Object) error {
		if !bytes.Equal(object.Sha256, expectedHash[:]) {
			return newError(http.StatusConflict, "conflict", "%v has SHA-256 %x; expected %x", current.name, object.Sha256, expectedHash)
		}
		names.SetHeaders(object, attributes.Headers)
		// Copy replaces only the version with this reference.
		return changeguard.CheckVersion(current.ctx, object.Reference)
	}})
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, describeObject(current.name, object)), nil
}
