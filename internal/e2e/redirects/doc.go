// Package redirects tests, on real processes and in Chromium, the redirects of browsers to the owners of their files.
package redirects
