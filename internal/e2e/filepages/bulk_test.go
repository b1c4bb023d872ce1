//go:build unix

package filepages

// A version lasts for the next request, unless that has more than 40 changes.
func testMovesShrinkUntilVersionsArriveInTime(p *page) {
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	failureCount := p.evaluateScript(`import("/files/api.js").then(async ({ applyChanges }) => {
		const { send } = XMLHttpRequest.prototype;
		let number = 0;
		XMLHttpRequest.prototype.send = function (body) {
			if (!body) return send.call(this, body);
			const { changes } = JSON.parse(body), previous = "none, state." + number++;
			const results = changes.map(({ replaces }) => changes.length <= 40 && replaces === previous ? { status: 200 } : { status: 428, error: { version: "state." + number } });
			Object.defineProperties(this, { status: { value: 200 }, response: { value: { results } } }).onloadend();
		};
		const errors = await applyChanges("bucket", Array.from({ length: 500 }, () => ({ action: "move" })), {});
		return errors.filter(Boolean).length;
	})`)
	if failureCount != "0" {
		p.T.Errorf("%s of 500 moves have failed; expected 0", failureCount)
	}
}
