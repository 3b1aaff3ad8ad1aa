#include "media/format/vp9_level.hpp"

#include <algorithm>
#include <array>

namespace ridgecast::media {
namespace {

struct LevelLimits {
  std::uint8_t level;
  std::uint64_t luma_sample_rate;
  std::uint64_t luma_picture_size;
  unsigned side_length;
};

/// From the VP9 level definitions. Level 2.1 is the lowest that allows a stream's 3,000 kbps.
constexpr std::array<LevelLimits, 7> kLevelLimits{{{21, 9'216'000, 245'760, 1344},
                                                   {30, 20'736'000, 552'960, 2048},
                                                   {31, 36'864'000, 983'040, 2752},
                                                   {40, 83'558'400, 2'228'224, 4160},
                                                   {41, 160'432'128, 2'228'224, 4160},
                                                   {50, 311'951'360, 8'912'896, 8384},
                                                   {51, 588'251'136, 8'912'896, 8384}}};
constexpr std::uint8_t kHighestLevel = 62;

}  // namespace

std::uint8_t compute_vp9_level(std::span<const FrameSize> layer_sizes) {
  LevelLimits required{};
  for (const FrameSize size : layer_sizes) {
    const std::uint64_t picture_size = std::uint64_t{size.width} * size.height;
    required.luma_sample_rate += picture_size * kFrameRate;
    required.luma_picture_size = std::max(required.luma_picture_size, picture_size);
    required.side_length = std::max<unsigned>({required.side_length, size.width, size.height});
  }
  const auto* const found = std::ranges::find_if(kLevelLimits, [&](const LevelLimits& limits) {
    return required.luma_sample_rate <= limits.luma_sample_rate &&
           required.luma_picture_size <= limits.luma_picture_size &&
           required.side_length <= limits.side_length;
  });
  return found == kLevelLimits.end() ? kHighestLevel : found->level;
}

}  // namespace ridgecast::media
