//go:build race

package client

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
