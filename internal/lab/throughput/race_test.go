//go:build race

package throughput

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
