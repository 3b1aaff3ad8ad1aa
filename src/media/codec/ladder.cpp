#include "media/codec/ladder.hpp"

#include <cmath>

namespace ridgecast::media {
namespace {

using Divisors = std::array<unsigned, kMaxLayerCount>;
constexpr Divisors kLargePictureDivisors{2, 2, 1, 1};
constexpr Divisors kSmallPictureDivisors{1, 1, 1, 1};
constexpr double kMaxSmallPictureArea = 640 * 480;

std::uint16_t round_to_multiple(double length, unsigned step) {
  return std::max(1L, std::lround(length / step)) * step;
}

}  // namespace

Ladder::Ladder(DisplaySize source, FrameSize max_size)
    : aspect_ratio_(source.width / source.height) {
  constexpr double kMinBaseLength = 16;
  if (aspect_ratio_ < 1) std::swap(max_size.width, max_size.height);
  const double scale =
      std::min({1.0, max_size.width / source.width, max_size.height / source.height});
  const DisplaySize top{source.width * scale, source.height * scale};
  const Divisors& divisors =
      top.width * top.height > kMaxSmallPictureArea ? kLargePictureDivisors : kSmallPictureDivisors;
  const unsigned reduced_divisor = 2 * divisors[0];
  for (const unsigned divisor : divisors) {
    // Each layer is an exact multiple of a reduced base layer with even sides.
    const auto scale_length = [&](double length) -> std::uint16_t {
      return round_to_multiple(std::max(length / reduced_divisor, kMinBaseLength), 2) *
             reduced_divisor / divisor;
    };
    layer_sizes_.push_back({scale_length(top.width), scale_length(top.height)});
  }
}

FrameSize Ladder::fit_picture(DisplaySize source) const {
  const double relative_aspect = source.width / source.height / aspect_ratio_;
  const FrameSize top = layer_sizes_.back();
  return {round_to_multiple(top.width * std::min(1.0, relative_aspect), 2),
          round_to_multiple(top.height / std::max(1.0, relative_aspect), 2)};
}

}  // namespace ridgecast::media
