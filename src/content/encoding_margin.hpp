#pragma once

#include "base/time.hpp"

namespace ridgecast {

/// An upper bound on the time from the capture of a segment's last picture to its publication, for
/// a feed that is on time. A cut up to the present extends this far beyond the live position.
inline constexpr Duration kEncodingMargin = 1s;

}  // namespace ridgecast
