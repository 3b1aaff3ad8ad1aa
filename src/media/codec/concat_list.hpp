#pragma once

#include <vector>

#include "media/codec/input.hpp"

namespace ridgecast::media {

/// Returns the files that the ffconcat file `list` plays to their end.
std::vector<Input> list_whole_parts(const Input& list);

}  // namespace ridgecast::media
