package hub

import (
	"errors"
	"net"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// Without a boot digest, as on Windows and macOS, these peers equal two clones of one image in different households.
func TestComputerWithoutBootIDAtTwoAddressesIsOneComputer(t *testing.T) {
	address, otherAddress := &net.TCPAddr{IP: net.ParseIP("192.0.2.1")}, &net.TCPAddr{IP: net.ParseIP("2001:db8::1")}
	bootID := computeComputerBootID(1, 0, address)
	var symptom error
	if computeComputerID(1, 10, address) != computeComputerID(1, 10, otherAddress) && (bootID == 0 || bootID != computeComputerBootID(1, 0, otherAddress)) {
		symptom = errors.New("the peers share neither a computer ID nor a boot ID")
	}
	testutil.ExpectFailure(t, "a computer without a kernel boot ID that gateways see at different addresses", symptom)
}
