//go:build race

package gateway

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
