//go:build race

package httpserver

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
