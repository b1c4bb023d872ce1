//go:build unix

package filepages

import (
	"fmt"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// submitMove selects a row, and submits text as its new name.
func (p *page) submitMove(name, text string) {
	p.T.Helper()
	p.pressControl("Select " + name)
	p.pressControl("Move or rename")
	p.focusControl(renameLabel)
	p.evaluateScript(fmt.Sprintf("document.activeElement.value = %q", text))
	p.pressControl("Move")
}

// declineMove requires a question, closes both dialogs, and clears the selection of a row.
func (p *page) declineMove(name, question string) {
	p.T.Helper()
	p.waitForText("dialog + dialog", question)
	p.pressControl("Close")
	p.waitForScript(`document.querySelectorAll("dialog").length === 1`)
	p.pressControl("Close")
	p.waitForScript(`!document.querySelector("dialog, .job")`)
	p.pressControl("Select " + name)
}

func testMoveAsksBeforePublishing(p *page) {
	const question = "This makes private files public"
	p.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/unpublished", nil)
	p.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/unpublished/objects/letters/a", []byte("letter"))
	p.putObject("1998/drafts/a", "text/plain", "draft")
	p.putObject("open/a", "text/plain", "open")
	p.RequireCommand(cliutil.ExitSuccess, "bucket", "set", p.bucket, "--public-read", "--private-prefix", "1998/drafts")

	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "")
	p.waitForScript(`[...document.querySelectorAll("#rows tr")].filter((row) => row.innerText.includes("publish")).map((row) => row.querySelector(".size").textContent).join() === "Public,"`)
	p.pressControl("unpublished/")
	p.submitMove("letters/", "publishing/")
	p.declineMove("letters/", question)
	p.submitMove("letters/", "absent/")
	p.waitForText("dialog [role=alert]", "There is no bucket absent")
	p.submitText(renameLabel, "publishing")
	p.finishJob("Finished: 1 moved")
	p.waitForRows("publishing/")
	p.expectObject("letters/a", "")

	p.evaluateScript(`location.hash = "path=publishing/"`)
	p.waitForText("main", "This folder is public")
	p.submitMove("open/", "opened")
	p.finishJob("Finished: 1 moved")
	p.waitForRows("1998/", "opened/")
	p.submitMove("1998/", "1999")
	p.declineMove("1998/", question)
	p.pressControl("1998/")
	p.submitMove("drafts/", "final")
	p.waitForText("dialog + dialog", question)
	p.pressControl("Move anyway")
	p.finishJob("Finished: 1 moved")
	p.expectObject("1998/final/a", "draft")
	p.expectNoScriptError()
}

func testMoveTargets(p *page) {
	const composed, decomposed = "Caf\u00e9", "Cafe\u0301"
	for key, content := range map[string]string{
		"sorted/" + composed + "/" + composed: "stored", "inbox/" + decomposed + "/b": "b", "inbox/" + decomposed + "/" + decomposed: "other",
		"sorted/x" + composed: "equal", "inbox/x" + composed: "equal", "inbox/x" + decomposed: "equal",
	} {
		p.putObject(key, "text/plain", content)
	}
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.submitMove("inbox/", "targets/sorted")
	p.waitForText("dialog + dialog", "the two would be merged")
	p.expectObject("inbox/x"+composed, "equal")
	p.pressControl("Move anyway")
	p.finishJob("Finished: 3 moved, 1 failed")
	p.expectObject("sorted/"+composed+"/b", "b")
	p.expectObject("inbox/"+decomposed+"/"+decomposed, "other")
	p.expectObject("sorted/x"+decomposed, "equal")
	p.expectNoScriptError()
}

func testVersionsUnderFormerNames(p *page) {
	p.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/donated", nil)
	p.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/donated/objects/letter", []byte("first"), "Content-Type", "text/plain")
	p.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/donated/objects/letter", []byte("second"), "Content-Type", "text/plain")
	p.RequireCommand(cliutil.ExitSuccess, "mv", "donated/letter", "renamed/1998/letter")
	p.putObject("1998/letter", "text/plain", "third")
	p.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "renamed/1998", "renamed/1999")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "renamed/1999/")
	p.pressControl("letter")
	p.waitForText(".versions", "Versions under its former name renamed/1998/letter")
	p.pressControl("Show")
	p.waitForText(".viewer", "second")
	p.pressControl("Look for former names")
	p.waitForText(".versions", "Versions under its former name donated/letter")
	p.evaluateScript(`[...document.querySelectorAll(".version button")].at(-1).click()`)
	p.waitForText(".viewer", "first")
	p.expectNoScriptError()
	limited := "Bearer " + p.createCredential("--prefix", "renamed/1999").Token
	p.RequireStatus(http.StatusForbidden, http.MethodGet, "/files/api/former-names?root=renamed/&path=renamed/1999/letter", nil, "Authorization", limited)
}
