# Direction characters disguised a name, and patterns missed a final sigma

**Found by** a model tester.

**How it showed.** A key that ends with `.exe` appeared as a `.jpg` in the file browser and on a link's download page. `ΓΆΜΟΣ*` did not match `γάμος.jpg`.

**Cause.** The page's own list of direction characters lacked three, and the download page and the dashboard escaped none. Patterns were folded to lower case, which has two sigmas.

**Fix.** All pages escape Unicode's `Bidi_Control`, and show a name from left to right. Patterns are folded to upper case first.

**Test.** `direction` of `TestFileBrowser`, and `TestPatternMatchesLastElements`.

**Cost.** None.
