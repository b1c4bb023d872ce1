package wire

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// ShareConfirmation is served by every coordinator, to the leaders of its shards.
var ShareConfirmation = link.Method[ShareConfirmationRequest, ShareConfirmationResponse]{ID: 137, Name: "ShareConfirmation"}

// Methods that a peer serves as a witness.
var (
	ReadPosition  = link.Method[PeerPosition, PeerPosition]{ID: 146, Name: "ReadPosition"}
	StorePosition = link.Method[PeerPosition, Empty]{ID: 147, Name: "StorePosition"}
)

// Methods that a gateway serves to operators' commands.
var (
	// GetStoredDirectory returns the gateway's directory even if it may be old.
	GetStoredDirectory = link.Method[Empty, Directory]{ID: 145, Name: "GetStoredDirectory"}
)

// AppendWitnessReport returns a copy of an encoded message that also has report.
func AppendWitnessReport(message []byte, report *WitnessReport) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(slices.Clip(message), &WitnessFields{Report: report})
}

// DecodeWitnessReport returns the report of an encoded message, or nil if it has none.
func DecodeWitnessReport(message []byte) (*WitnessReport, error) {
	fields := &WitnessFields{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(message, fields); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "malformed witness report: %w", err)
	}
	return fields.Report, nil
}
