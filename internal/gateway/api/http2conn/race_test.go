//go:build race

package http2conn

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
