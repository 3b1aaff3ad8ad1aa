#pragma once

#include "base/wire.hpp"

namespace ridgecast::media {

/// Returns true if the profile in `extradata`, an hvcC box or Annex B parameter sets, declares an
/// interlaced source and no progressive one. libavcodec does not report these flags.
bool has_interlaced_hevc_source(ByteSpan extradata);

}  // namespace ridgecast::media
