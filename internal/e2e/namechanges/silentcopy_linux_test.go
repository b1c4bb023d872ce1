package namechanges

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestCopyOfSilentClientKeepsLaterDelete(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.putObject("source", content)
	status, _ := c.sendOvertakenRequest("PUT "+makeObjectPath("photo")+"?copy_from="+bucket+"/source", content, minSilence, func(conn *net.TCPConn) {
		c.dropProbes(conn)
		c.deleteObject("photo")
	})
	var symptom error
	if status == http.StatusOK && c.WaitForAnswer(0, http.MethodHead, makeObjectPath("photo"), nil).StatusCode == http.StatusOK {
		symptom = errors.New("the deleted key exists again")
	}
	testutil.ExpectIntermittentFailure(t, "a change whose client left during an outage can undo a later one", symptom)
}
