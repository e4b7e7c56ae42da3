package protocol

import "math"

// EndOfView is the ViewPosition.end_id of a whole view.
const EndOfView = math.MaxUint32
