#include "media/codec/downmix.hpp"

#include <fmt/format.h>

#include <bit>
#include <numbers>

namespace ridgecast::media {
namespace {

/// The gains of one channel on the left and the right.
using StereoGains = std::array<double, 2>;

bool is_mixed_by_resampler(const AVChannelLayout& layout) {
  constexpr std::uint64_t kMixedChannels = (AV_CH_SIDE_RIGHT << 1) - 1;
  constexpr std::array<std::uint64_t, 4> kPairs{
      AV_CH_FRONT_LEFT | AV_CH_FRONT_RIGHT, AV_CH_BACK_LEFT | AV_CH_BACK_RIGHT,
      AV_CH_SIDE_LEFT | AV_CH_SIDE_RIGHT, AV_CH_FRONT_LEFT_OF_CENTER | AV_CH_FRONT_RIGHT_OF_CENTER};
  if (layout.order == AV_CHANNEL_ORDER_UNSPEC) {
    // The resampler would read 3 channels as 2.1 and 6 as 5.1, and drop what it takes for LFE.
    return layout.nb_channels <= 5 && layout.nb_channels != 3;
  }
  if (layout.order != AV_CHANNEL_ORDER_NATIVE) return false;
  const std::uint64_t mask = layout.u.mask;
  return (mask & ~kMixedChannels) == 0 && (mask & AV_CH_LAYOUT_SURROUND) != 0 &&
         std::ranges::none_of(kPairs, [&](auto pair) { return std::has_single_bit(mask & pair); });
}

StereoGains get_channel_gains(const AVChannelLayout& layout, int index) {
  constexpr double kCenterGain = 1 / std::numbers::sqrt2;
  AVChannel channel = av_channel_layout_channel_from_index(&layout, index);
  if (layout.order == AV_CHANNEL_ORDER_UNSPEC && layout.nb_channels >= 6 &&
      layout.nb_channels <= 8) {
    // It is probably 5.1, 6.1 or 7.1, but its fourth channel can be any microphone.
    AVChannelLayout surround{};
    av_channel_layout_default(&surround, layout.nb_channels);
    channel = av_channel_layout_channel_from_index(&surround, index);
    if (channel == AV_CHAN_LOW_FREQUENCY) channel = AV_CHAN_FRONT_CENTER;
  }
  if (channel >= AV_CHAN_AMBISONIC_BASE) {
    // In ACN order, W and Y form two cardioids that face left and right.
    if (channel == AV_CHAN_AMBISONIC_BASE) return {1, 1};
    return channel == AV_CHAN_AMBISONIC_BASE + 1 ? StereoGains{1, -1} : StereoGains{};
  }
  if (channel == AV_CHAN_NONE || channel == AV_CHAN_UNKNOWN) {
    return index % 2 == 0 ? StereoGains{1, 0} : StereoGains{0, 1};
  }
  std::array<char, 64> text{};
  av_channel_description(text.data(), text.size(), channel);
  const std::string_view description = text.data();
  if (description.find("left") != std::string_view::npos) return {1, 0};
  if (description.find("right") != std::string_view::npos) return {0, 1};
  if (description.starts_with("low frequency") && layout.nb_channels > 1) return {};
  return {kCenterGain, kCenterGain};
}

}  // namespace

std::optional<std::string> describe_downmix(const AVChannelLayout& layout) {
  if (is_mixed_by_resampler(layout)) return std::nullopt;
  std::array<std::string, 2> sums;
  for (int index = 0; index < layout.nb_channels; ++index) {
    const StereoGains gains = get_channel_gains(layout, index);
    for (std::size_t side = 0; side < sums.size(); ++side) {
      if (gains[side] == 0) continue;
      sums[side] += fmt::format("{:+.3f}*c{}", gains[side], index);
    }
  }
  // A side that has no channel repeats the other.
  for (std::size_t side = 0; side < sums.size(); ++side) {
    if (sums[side].empty()) sums[side] = sums[1 - side].empty() ? "c0" : sums[1 - side];
  }
  return fmt::format("pan=stereo|c0<{}|c1<{}", sums[0], sums[1]);
}

}  // namespace ridgecast::media
